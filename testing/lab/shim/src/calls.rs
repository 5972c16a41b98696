//! The C library's functions that the shim replaces, on 64-bit Linux.
//!
//! Each replacement has the contract of the function that it
//! replaces, and hands its arguments on unchanged, but for a write's length, which may shrink.

use std::cell::Cell;
use std::env::var_os;
use std::ffi::{CStr, OsStr, c_char, c_int, c_uint, c_void};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::ptr::null_mut;
use std::sync::LazyLock;

use crate::drive::{Drive, NoRoom};
use crate::ledger::Ledger;
use crate::panel::{DATA_VARIABLE, LEDGER_VARIABLE, PANEL_VARIABLE, WORDS};

// Linux's own numbers, the same on x86-64 and ARM64.
const AT_FDCWD: c_int = -100;
const ENOSPC: c_int = 28;
const F_GETFL: c_int = 3;
const MAP_SHARED: c_int = 1;
const O_APPEND: c_int = 0o2000;
const O_CREAT: c_int = 0o100;
const O_TRUNC: c_int = 0o1000;
const PROT_READ_WRITE: c_int = 3;
pub(crate) const RTLD_NEXT: isize = -1;
const SEEK_CUR: c_int = 1;
const SEEK_END: c_int = 2;

type Text = *const c_char;
type Buffer = *const c_void;

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
    safe fn lseek(fd: c_int, offset: i64, whence: c_int) -> i64;
    pub(crate) fn dlsym(handle: isize, name: Text) -> *mut c_void;
    fn fcntl(fd: c_int, command: c_int, ...) -> c_int;
    fn mmap(at: *mut u8, len: usize, prot: c_int, flags: c_int, fd: c_int, from: i64) -> *mut u8;
}

static DRIVE: LazyLock<Option<Drive>> = LazyLock::new(|| {
    let panel = File::options().read(true).write(true).open(var_os(PANEL_VARIABLE)?);
    let panel = panel.expect("the lab has made the panel");
    // SAFETY: the lab made the file this long and never shortens it. The mapping is aligned and
    // never undone, and any bits are a valid atomic.
    let panel = unsafe {
        let words = mmap(null_mut(), WORDS * 8, PROT_READ_WRITE, MAP_SHARED, panel.as_raw_fd(), 0);
        assert!(words.addr() != usize::MAX, "the panel can be mapped");
        &*words.cast()
    };
    let ledger = var_os(LEDGER_VARIABLE).map(|dir| Ledger { dir: dir.into() });
    Some(Drive::new(var_os(DATA_VARIABLE)?.into(), panel, ledger))
});

thread_local! {
    /// Set while the shim works, so that its own calls reach the real disk.
    static INSIDE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `bad` if `place` finds a path on the bad disk, and otherwise gives `None`.
fn on_drive<T>(
    place: impl FnOnce() -> Option<PathBuf>,
    bad: impl FnOnce(&Drive, PathBuf) -> T,
) -> Option<T> {
    if INSIDE.replace(true) {
        return None;
    }
    let result = DRIVE.as_ref().and_then(|drive| {
        let path = place().filter(|path| drive.holds(path))?;
        Some(bad(drive, path))
    });
    INSIDE.set(false);
    result
}

fn path_of(fd: c_int) -> Option<PathBuf> {
    fs::read_link(format!("/proc/self/fd/{fd}")).ok()
}

/// Where `name`, a C string or null, leads from the folder open as `from`.
unsafe fn path_at(from: c_int, name: Text) -> Option<PathBuf> {
    // SAFETY: the caller's promise.
    let name = unsafe { CStr::from_ptr(name.as_ref()?) };
    let base = if from == AT_FDCWD { PathBuf::new() } else { path_of(from)? };
    let path = std::path::absolute(base.join(OsStr::from_bytes(name.to_bytes()))).ok()?;
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

/// Where the next `write` to `fd` lands.
fn position(fd: c_int) -> u64 {
    // SAFETY: this command takes no argument and changes nothing.
    let appends = unsafe { fcntl(fd, F_GETFL) } & O_APPEND != 0;
    lseek(fd, 0, if appends { SEEK_END } else { SEEK_CUR }).max(0) as u64
}

/// The C form of a result: minus one and `errno`.
fn or_enospc<T: From<i8>>(result: Result<T, NoRoom>) -> T {
    result.unwrap_or_else(|NoRoom| {
        // SAFETY: it points to this thread's `errno`.
        unsafe { *__errno_location() = ENOSPC };
        T::from(-1)
    })
}

/// Replaces the functions of these names. If `$place` is on the bad disk, `$bad` is the result.
/// `$real` is the C library's function.
macro_rules! replace {
    ([$($name:ident)+] $parameters:tt -> $result:ty, $place:expr, $bad:expr) => {
        $(replace!(@ $name $parameters -> $result, $place, $bad);)+
    };
    (@ $name:ident ($($arg:ident: $type:ty),*) -> $result:ty, $place:expr, $bad:expr) => {
        #[unsafe(no_mangle)]
        #[allow(unused_unsafe)]
        unsafe extern "C" fn $name($($arg: $type),*) -> $result {
            type Real = unsafe extern "C" fn($($type),*) -> $result;
            // SAFETY: the C library has a function of this name and signature.
            static REAL: LazyLock<Real> = LazyLock::new(|| unsafe {
                let name = concat!(stringify!($name), "\0");
                std::mem::transmute::<*mut c_void, Real>(dlsym(RTLD_NEXT, name.as_ptr().cast()))
            });
            // SAFETY: the caller keeps the contract of the function that this one replaces.
            unsafe {
                let real = |$($arg: $type),*| REAL($($arg),*);
                let bad: &dyn Fn(&Drive, PathBuf, &dyn Fn($($type),*) -> $result) -> $result = &$bad;
                on_drive(|| $place, |drive, path| bad(drive, path, &real))
                    .unwrap_or_else(|| real($($arg),*))
            }
        }
    };
}

replace!([write](fd: c_int, bytes: Buffer, len: usize) -> isize, path_of(fd), |drive, path, real| {
    or_enospc(drive.write(&path, position(fd), len).map(|len| real(fd, bytes, len)))
});

replace!([pwrite pwrite64](fd: c_int, bytes: Buffer, len: usize, at: i64) -> isize, path_of(fd),
|drive, path, real| {
    or_enospc(drive.write(&path, at as u64, len).map(|len| real(fd, bytes, len, at)))
});

// A short write is always allowed, so only the first part that has any bytes is written.
replace!([writev](fd: c_int, parts: *const [usize; 2], count: c_int) -> isize, path_of(fd),
|drive, path, real| {
    let mut filled = (0..count as usize).map(|index| *parts.add(index)).filter(|[_, len]| *len > 0);
    let Some([bytes, len]) = filled.next() else { return 0 };
    or_enospc(drive.write(&path, position(fd), len).map(|len| real(fd, &[bytes, len], 1)))
});

replace!([fsync fdatasync](fd: c_int) -> c_int, path_of(fd), |drive, path, real| {
    drive.wait();
    let result = real(fd);
    if result == 0 {
        drive.synced(&path);
    }
    result
});

// This call starts writing and promises nothing, so the ledger does not hear of it.
replace!([sync_file_range](fd: c_int, at: i64, len: i64, flags: c_uint) -> c_int, path_of(fd),
|drive, _, real| {
    drive.wait();
    real(fd, at, len, flags)
});

replace!([fallocate fallocate64](fd: c_int, mode: c_int, at: i64, len: i64) -> c_int, path_of(fd),
|drive, _, real| or_enospc(drive.allocate().map(|()| real(fd, mode, at, len))));

replace!([ftruncate ftruncate64](fd: c_int, len: i64) -> c_int, path_of(fd), |drive, path, real| {
    drive.wait();
    drive.overwriting(&path, len as u64);
    real(fd, len)
});

// `open` is variadic, but both processors pass its mode as they would a declared argument.
replace!([open open64](name: Text, flags: c_int, mode: c_uint) -> c_int,
if flags & (O_CREAT | O_TRUNC) == 0 { None } else { path_at(AT_FDCWD, name) },
|drive, path, real| {
    if !path.exists() {
        return or_enospc(drive.allocate().map(|()| real(name, flags, mode)));
    }
    if flags & O_TRUNC != 0 {
        drive.wait();
        drive.overwriting(&path, 0);
    }
    real(name, flags, mode)
});

replace!([mkdir](name: Text, mode: c_uint) -> c_int, path_at(AT_FDCWD, name), |drive, path, real| {
    let room = if path.exists() { Ok(()) } else { drive.allocate() };
    let result = or_enospc(room.map(|()| real(name, mode)));
    if result == 0 {
        drive.made_folder(&path);
    }
    result
});

/// Runs a call that changes names and needs no room.
fn renaming(drive: &Drive, call: impl FnOnce() -> c_int) -> c_int {
    drive.wait();
    let _names = drive.lock();
    call()
}

replace!([rename link](old: Text, new: Text) -> c_int, path_at(AT_FDCWD, new),
|drive, _, real| renaming(drive, || real(old, new)));

replace!([linkat](from: c_int, old: Text, to: c_int, new: Text, flags: c_int) -> c_int,
path_at(to, new), |drive, _, real| renaming(drive, || real(from, old, to, new, flags)));

replace!([unlink rmdir](name: Text) -> c_int, path_at(AT_FDCWD, name),
|drive, _, real| renaming(drive, || real(name)));

replace!([unlinkat](from: c_int, name: Text, flags: c_int) -> c_int, path_at(from, name),
|drive, _, real| renaming(drive, || real(from, name, flags)));
