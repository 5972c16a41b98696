//! An ext4 disk whose sectors can go bad. It needs root.
//!
//! A loop device lies on one file, which a child process serves by FUSE. The mounts are in that child's own namespace, and
//! so end with it whatever happens.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, UNIX_EPOCH};

use fuser::consts::FOPEN_DIRECT_IO;
use fuser::{FileAttr, FileType, Filesystem, ReplyAttr, ReplyData, ReplyOpen, ReplyWrite, Request};
use rustix::fs::{Advice, fadvise, statvfs, syncfs};
use rustix::io::Errno;
use tempfile::TempDir;

pub(super) const SECTOR_BYTES: u64 = 4096;

/// Names the disk's folder to the child, which is this program, and runs the same test.
const FOLDER_VARIABLE: &str = "LARKSPUR_SERVED_DISK";
const MOUNTED: &str = "the disk is mounted";

/// What a read of a bad sector gives, until that sector is written again.
#[derive(Clone, Copy)]
pub(super) enum Harm {
    Zeros,
    Unreadable,
}

pub(super) struct Disk {
    folder: TempDir,
    server: Child,
}

impl Disk {
    /// `None` if this process may not have one. It must be the first thing that a test does.
    pub(super) fn mount() -> Option<Self> {
        if let Some(folder) = std::env::var_os(FOLDER_VARIABLE) {
            serve(Path::new(&folder));
            std::process::exit(0);
        }
        let folder = tempfile::tempdir().unwrap();
        let test = std::thread::current().name()?.to_owned();
        let mut command = Command::new("unshare");
        command.arg("--mount").arg(std::env::current_exe().unwrap());
        command.args(["--exact", &test, "--nocapture"]).env(FOLDER_VARIABLE, folder.path());
        let server = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?;
        let mut disk = Self { folder, server };
        let mut lines = BufReader::new(disk.server.stdout.as_mut()?).lines().map_while(Result::ok);
        if !lines.any(|line| line.ends_with(MOUNTED)) {
            io::stderr().write_all(b"SKIPPED, as it needs root, FUSE and a loop device\n").unwrap();
            return None;
        }
        Some(disk)
    }

    /// The folder of a store on it.
    pub(super) fn state(&self) -> PathBuf {
        format!("/proc/{}/root{}/mounted/state", self.server.id(), self.folder.path().display())
            .into()
    }

    /// The store's files, each with the disk's sectors that it lies in.
    pub(super) fn layout(&self) -> Vec<(PathBuf, Vec<u64>)> {
        Vec::from_iter(self.files().map(|path| (path.clone(), sectors_of(&path))))
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.state()).unwrap().map(|entry| entry.unwrap().path())
    }

    /// Makes just these `sectors` bad, and has the kernel forget the store's files.
    pub(super) fn harm(&self, sectors: Range<u64>, harm: Harm) {
        for file in self.files().map(|path| File::open(path).unwrap()) {
            file.sync_all().unwrap();
            fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        }
        let draft = self.folder.path().join("draft");
        fs::write(&draft, format!("{} {} {}", sectors.start, sectors.end, harm as u8)).unwrap();
        fs::rename(draft, self.folder.path().join("bad")).unwrap();
    }

    /// What the file system's blocks that are in use come to. Those of an open file count even if it has no name.
    pub(super) fn used_bytes(&self) -> u64 {
        let top = self.state().with_file_name("");
        syncfs(File::open(&top).unwrap()).unwrap();
        let disk = statvfs(&top).unwrap();
        (disk.f_blocks - disk.f_bfree) * disk.f_frsize
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // This closes its input first.
        self.server.wait().ok();
    }
}

fn run<const N: usize>(program: &str, arguments: [&OsStr; N]) -> String {
    let output = Command::new(program).args(arguments).output().unwrap();
    assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// `filefrag` has a line for each extent: `number: first..last in the file: first..last on the disk: ...`.
fn sectors_of(path: &Path) -> Vec<u64> {
    let extent = |line: &str| {
        let (first, last) = line.split(':').nth(2)?.split_once("..")?;
        Some(first.trim().parse::<u64>().ok()?..=last.trim().parse().ok()?)
    };
    let table = run("filefrag", ["-se".as_ref(), path.as_ref()]);
    Vec::from_iter(table.lines().filter_map(extent).flatten())
}

/// Serves the disk until standard input ends.
fn serve(folder: &Path) {
    let [image, served, mounted] = ["image", "served", "mounted"].map(|name| folder.join(name));
    run("mkfs.ext4", ["-qb4096".as_ref(), image.as_ref(), "256M".as_ref()]);
    File::create(&served).unwrap();
    fs::create_dir(&mounted).unwrap();
    let image = File::options().read(true).write(true).open(image).unwrap();
    let device = Device { image, bad: folder.join("bad") };
    let _session = fuser::spawn_mount2(device, &served, &[]).unwrap();
    run("mount", ["-oloop,noatime,noinit_itable".as_ref(), served.as_ref(), mounted.as_ref()]);
    println!("{MOUNTED}");
    io::stdin().read_to_end(&mut Vec::new()).unwrap();
    // A test that has failed may still have files open.
    run("umount", ["--lazy".as_ref(), mounted.as_ref()]);
}

struct Device {
    image: File,
    /// The file that names the bad sectors.
    bad: PathBuf,
}

impl Device {
    /// Which of `len` bytes at `offset` are bad, if any, and whether they are unreadable.
    fn bad_among(&self, offset: u64, len: usize) -> Option<(Range<usize>, bool)> {
        let text = fs::read_to_string(&self.bad).ok()?;
        let words = Vec::from_iter(text.split(' ').map(|word| word.parse::<u64>().unwrap()));
        let inside = |sector: u64| len.min((sector * SECTOR_BYTES).saturating_sub(offset) as usize);
        let bytes = inside(words[0])..inside(words[1]);
        (!bytes.is_empty()).then_some((bytes, words[2] == Harm::Unreadable as u64))
    }
}

impl Filesystem for Device {
    fn getattr(&mut self, _: &Request<'_>, ino: u64, reply: ReplyAttr) {
        let attributes = FileAttr {
            ino,
            size: self.image.metadata().unwrap().len(),
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(u32::MAX.into()), &attributes);
    }

    fn open(&mut self, _: &Request<'_>, _inode: u64, _flags: i32, reply: ReplyOpen) {
        reply.opened(0, FOPEN_DIRECT_IO);
    }

    fn read(
        &mut self,
        _: &Request<'_>,
        _inode: u64,
        _handle: u64,
        offset: i64,
        len: u32,
        _flags: i32,
        _owner: Option<u64>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; len as usize];
        self.image.read_exact_at(&mut bytes, offset as u64).unwrap();
        match self.bad_among(offset as u64, bytes.len()) {
            Some((_, true)) => return reply.error(Errno::IO.raw_os_error()),
            Some((bad, false)) => bytes[bad].fill(0),
            None => {}
        }
        reply.data(&bytes);
    }

    fn write(
        &mut self,
        _: &Request<'_>,
        _inode: u64,
        _handle: u64,
        offset: i64,
        bytes: &[u8],
        _write_flags: u32,
        _flags: i32,
        _owner: Option<u64>,
        reply: ReplyWrite,
    ) {
        self.image.write_all_at(bytes, offset as u64).unwrap();
        if self.bad_among(offset as u64, bytes.len()).is_some() {
            fs::remove_file(&self.bad).unwrap();
        }
        reply.written(bytes.len() as u32);
    }
}
