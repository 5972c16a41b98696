//! Copying small parts of files out of the page cache, without a call to the kernel.
//!
//! A `pread` waits for memory several times, and each wait follows the last. Through a map, the processor is first
//! asked for many parts, and those waits overlap.
//!
//! An I/O error or a truncated file under a map raises `SIGBUS`. So a single instruction reads all maps, and a handler
//! ends that instruction if it faults. No reference to mapped memory is ever made. No library offers this, so it takes
//! `unsafe`. The tests compare it with `pread`.
#![allow(unsafe_code)]

use std::fs;
use std::ops::Range;
use std::sync::Arc;

use memmap2::{Advice, MmapOptions, MmapRaw};

/// The least that is mapped of a file, which may still grow. Any bytes beyond the map are read as usual.
const LEAST_BYTES: u64 = 512 << 20;

const CACHE_LINE_BYTES: usize = 64;

/// The map of one file.
#[derive(Clone, Debug)]
pub struct FileMap(Arc<MmapRaw>);

impl FileMap {
    /// `None` if the system refuses, or if a fault could not be caught.
    pub(super) fn of(file: &fs::File) -> Option<Self> {
        if !guard::install() {
            return None;
        }
        let len = file.metadata().ok()?.len().max(LEAST_BYTES);
        let map = MmapOptions::new().len(len.try_into().ok()?).map_raw_read_only(file).ok()?;
        // A fault must not read the neighbours of what the device has been asked for.
        map.advise(Advice::Random).ok()?;
        Some(Self(Arc::new(map)))
    }

    /// Has the processor begin to load these `bytes`.
    #[inline]
    pub(super) fn warm(&self, bytes: Range<usize>) {
        let first_line = bytes.start / CACHE_LINE_BYTES * CACHE_LINE_BYTES;
        for offset in (first_line..bytes.end).step_by(CACHE_LINE_BYTES) {
            guard::warm(self.0.as_ptr().wrapping_add(offset));
        }
    }

    /// Appends these `bytes` to `out`, and returns true, if they can be read. Those that follow the end of the file
    /// in its last page read as zeros.
    #[inline]
    pub(super) fn append(&self, bytes: Range<usize>, out: &mut Vec<u8>) -> bool {
        if bytes.end > self.0.len() {
            return false;
        }
        out.reserve(bytes.len());
        let to = out.spare_capacity_mut().as_mut_ptr().cast();
        let from = self.0.as_ptr().wrapping_add(bytes.start);
        // SAFETY: `to` has room for the bytes, `from` lies in the map, and no map is made without the guard.
        let is_copied = unsafe { guard::copy(to, from, bytes.len()) };
        if is_copied {
            // SAFETY: the copy has filled that much.
            unsafe { out.set_len(out.len() + bytes.len()) };
        }
        is_copied
    }
}

#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod guard {
    use std::arch::naked_asm;
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    use std::ffi::{c_int, c_void};
    use std::sync::OnceLock;
    use std::{mem, ptr};

    use libc::{REG_RIP, SA_ONSTACK, SA_SIGINFO, SIG_DFL, SIG_IGN, SIGBUS, sigaction, siginfo_t};

    /// The length of `rep movsb`.
    const COPY_INSTRUCTION_BYTES: i64 = 2;

    /// What handled the signal before, and gets every fault that is not the copy's.
    static EARLIER: OnceLock<sigaction> = OnceLock::new();

    #[inline(always)]
    pub(super) fn warm(address: *const u8) {
        // SAFETY: every x86-64 has this instruction, and it never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) };
    }

    /// Returns whether all `len` bytes could be read.
    #[inline(always)]
    pub(super) unsafe fn copy(to: *mut u8, from: *const u8, len: usize) -> bool {
        // SAFETY: the caller vouches for both addresses.
        unsafe { copy_until_fault(to, from, 0, len) == 0 }
    }

    /// Returns how many bytes are left. The arguments arrive in the very registers that the instruction uses.
    #[unsafe(naked)]
    unsafe extern "sysv64" fn copy_until_fault(
        to: *mut u8,
        from: *const u8,
        unused: usize,
        len: usize,
    ) -> usize {
        naked_asm!("rep movsb", "mov rax, rcx", "ret")
    }

    /// Returns whether the handler is in place.
    pub(super) fn install() -> bool {
        static IS_INSTALLED: OnceLock<bool> = OnceLock::new();
        // SAFETY: zeros are a valid action, and the earlier one is stored before the handler can run.
        *IS_INSTALLED.get_or_init(|| unsafe {
            let mut action: sigaction = mem::zeroed();
            if sigaction(SIGBUS, ptr::null(), &raw mut action) != 0 {
                return false;
            }
            EARLIER.get_or_init(|| action);
            action.sa_sigaction = on_fault as *const () as usize;
            action.sa_flags = SA_SIGINFO | SA_ONSTACK;
            sigaction(SIGBUS, &raw const action, ptr::null_mut()) == 0
        })
    }

    unsafe extern "C" fn on_fault(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
        type Plain = unsafe extern "C" fn(c_int);
        type WithInfo = unsafe extern "C" fn(c_int, *mut siginfo_t, *mut c_void);

        // SAFETY: the kernel passes both structures, and the earlier action's flags say what its handler takes.
        unsafe {
            let registers = &mut (*context.cast::<libc::ucontext_t>()).uc_mcontext.gregs;
            let next_instruction = &mut registers[REG_RIP as usize];
            let is_fault = (*info).si_code > 0;
            if is_fault && *next_instruction as usize == copy_until_fault as *const () as usize {
                *next_instruction += COPY_INSTRUCTION_BYTES;
                return;
            }
            let Some(earlier) = EARLIER.get() else { libc::abort() };
            match earlier.sa_sigaction {
                SIG_IGN if !is_fault => {}
                SIG_DFL | SIG_IGN => {
                    libc::signal(signal, SIG_DFL);
                    libc::raise(signal);
                }
                handler if earlier.sa_flags & SA_SIGINFO == 0 => {
                    mem::transmute::<usize, Plain>(handler)(signal)
                }
                handler => mem::transmute::<usize, WithInfo>(handler)(signal, info, context),
            }
        }
    }
}

#[cfg(not(all(target_os = "linux", target_arch = "x86_64")))]
mod guard {
    pub(super) fn warm(_: *const u8) {}

    pub(super) unsafe fn copy(_: *mut u8, _: *const u8, _: usize) -> bool {
        false
    }

    pub(super) fn install() -> bool {
        false
    }
}

#[cfg(all(test, target_os = "linux", target_arch = "x86_64"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_map_gives_what_pread_gives_and_refuses_pages_that_the_file_has_lost() {
        let file = tempfile::tempfile().unwrap();
        let bytes = Vec::from_iter((0..40_000u32).map(|at| (at % 251) as u8));
        file.write_all_at(&bytes[..20_000], 0).unwrap();
        let map = FileMap::of(&file).unwrap();
        file.write_all_at(&bytes[20_000..], 20_000).unwrap();
        for len in [40_000, 16_384, 4_096, 0] {
            file.set_len(len).unwrap();
            for at in [0..1, 1..4_096, 4_000..4_200, 16_383..16_385, 100..40_000, 39_999..40_000] {
                let mut read = vec![0; at.len()];
                let is_read = file.read_exact_at(&mut read, at.start as u64).is_ok();
                let mut copied = vec![7];
                map.warm(at.clone());
                assert_eq!(map.append(at.clone(), &mut copied), is_read, "{at:?} of {len}");
                assert!(copied[0] == 7 && copied[1..] == *if is_read { &read[..] } else { &[] });
            }
        }
        assert!(!map.append(usize::MAX - 1..usize::MAX, &mut Vec::new()));
    }
}
