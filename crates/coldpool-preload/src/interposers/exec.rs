//! Takes the library out of `LD_PRELOAD` for a program that could not load it, and whose loader would print an
//! error. QEMU's helpers close the descriptor of the embedded copy, and an installed file is outside a chroot.
//!
//! The `exec` functions can run after `vfork`, so they allocate nothing and leave `environ` as it is.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::Write;
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::{mem, ptr, str};

use super::NextFunction;

const PRELOAD_PREFIX: &[u8] = b"LD_PRELOAD=";
/// An environment beyond these limits is passed on unchanged.
const MAX_VARIABLE_COUNT: usize = 1024;
const MAX_PRELOAD_LENGTH: usize = 4096;

type StringList = *const *const c_char;

unsafe extern "C" {
    static environ: StringList;
}

static LIBRARY_PATH: OnceLock<&CStr> = OnceLock::new();

static NEXT_EXECVE: NextFunction = NextFunction::new("execve\0");
static NEXT_EXECVPE: NextFunction = NextFunction::new("execvpe\0");
static NEXT_POSIX_SPAWN: NextFunction = NextFunction::new("posix_spawn\0");
static NEXT_POSIX_SPAWNP: NextFunction = NextFunction::new("posix_spawnp\0");

/// Makes the lookups that take the loader's lock, whose holder may later be waiting for the caller.
pub fn prepare_exec() {
    for function in [&NEXT_EXECVE, &NEXT_EXECVPE, &NEXT_POSIX_SPAWN, &NEXT_POSIX_SPAWNP] {
        function.get_address();
    }
    let mut information = MaybeUninit::<libc::Dl_info>::uninit();
    // SAFETY: `dladdr` initializes `information` if it succeeds, and a preloaded library is never unloaded.
    unsafe {
        if libc::dladdr(prepare_exec as *const c_void, information.as_mut_ptr()) != 0 {
            LIBRARY_PATH.get_or_init(|| CStr::from_ptr(information.assume_init().dli_fname));
        }
    }
}

/// Returns the path from which this library was loaded, unless the next program can open it too.
fn find_unloadable_path() -> Option<&'static CStr> {
    let path = *LIBRARY_PATH.get()?;
    let descriptor = path.to_bytes().strip_prefix(b"/proc/self/fd/");
    let descriptor = descriptor.and_then(|number| str::from_utf8(number).ok()?.parse::<c_int>().ok());
    let is_closed_by_exec =
        descriptor.is_some_and(|descriptor| (forward_call!(SYS_fcntl, descriptor, libc::F_GETFD))() != Ok(0));
    (is_closed_by_exec || rustix::fs::access(path, rustix::fs::Access::READ_OK).is_err()).then_some(path)
}

/// Writes `preload_list` without `library_path` to `buffer` as a variable. Returns `None` if it does not fit.
fn write_preload_variable(mut buffer: &mut [u8], preload_list: &[u8], library_path: &CStr) -> Option<()> {
    buffer.write_all(PRELOAD_PREFIX).ok()?;
    let paths = preload_list.split(|byte| b": ".contains(byte)).filter(|path| !path.is_empty());
    for path in paths.filter(|path| *path != library_path.to_bytes()) {
        buffer.write_all(path).and_then(|()| buffer.write_all(b":")).ok()?;
    }
    buffer.write_all(b"\0").ok()
}

/// Calls `execute` with `environment`, or with a copy that does not preload this library.
///
/// # Safety
/// `environment` is null, or a list of C strings that ends with null.
unsafe fn execute_with_environment(environment: StringList, execute: impl Fn(StringList) -> c_int) -> c_int {
    let Some(library_path) = find_unloadable_path().filter(|_| !environment.is_null()) else {
        return execute(environment);
    };
    // SAFETY: the caller's guarantee. The small copy fits on any thread's or signal handler's stack.
    unsafe {
        execute_with_copy::<128, 512>(environment, library_path, &execute)
            .or_else(|| {
                execute_with_copy::<MAX_VARIABLE_COUNT, MAX_PRELOAD_LENGTH>(
                    environment,
                    library_path,
                    &execute,
                )
            })
            .unwrap_or_else(|| execute(environment))
    }
}

/// Returns `None` without a call of `execute` if the copy does not fit.
///
/// # Safety
/// `environment` is a list of C strings that ends with null.
#[inline(never)]
unsafe fn execute_with_copy<const VARIABLE_COUNT: usize, const PRELOAD_LENGTH: usize>(
    environment: StringList,
    library_path: &CStr,
    execute: &dyn Fn(StringList) -> c_int,
) -> Option<c_int> {
    let (mut variables, mut preload_variable) = ([ptr::null(); VARIABLE_COUNT], [0; PRELOAD_LENGTH]);
    let mut copy_environment = || {
        for (index, variable) in variables.iter_mut().enumerate() {
            // SAFETY: the caller's guarantee; the loop ends at the null.
            let Some(text) =
                (unsafe { environment.add(index).read().as_ref().map(|text| CStr::from_ptr(text)) })
            else {
                return Some(());
            };
            *variable = match text.to_bytes().strip_prefix(PRELOAD_PREFIX) {
                Some(preload_list) => {
                    write_preload_variable(&mut preload_variable, preload_list, library_path)?;
                    preload_variable.as_ptr().cast()
                }
                None => text.as_ptr(),
            };
        }
        None
    };
    copy_environment().map(|()| execute(variables.as_ptr()))
}

macro_rules! interpose_exec {
    ($($name:ident, $name_without_environment:ident => $next:ident;)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(path: *const c_char, arguments: StringList, environment: StringList) -> c_int {
            type Exec = unsafe extern "C" fn(*const c_char, StringList, StringList) -> c_int;
            // SAFETY: the symbol has this signature, and the arguments are the caller's.
            unsafe {
                let next_exec = mem::transmute::<*mut c_void, Exec>($next.get_address());
                execute_with_environment(environment, |environment| next_exec(path, arguments, environment))
            }
        }

        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name_without_environment(path: *const c_char, arguments: StringList) -> c_int {
            // SAFETY: the arguments are the caller's, and the C library keeps `environ` well-formed.
            unsafe { $name(path, arguments, environ) }
        }
    )*};
}

interpose_exec! {
    execve, execv => NEXT_EXECVE;
    execvpe, execvp => NEXT_EXECVPE;
}

macro_rules! interpose_spawn {
    ($($name:ident => $next:ident),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(
            pid: *mut libc::pid_t,
            path: *const c_char,
            actions: *const c_void,
            attributes: *const c_void,
            arguments: StringList,
            environment: StringList,
        ) -> c_int {
            type Spawn = unsafe extern "C" fn(
                *mut libc::pid_t, *const c_char, *const c_void, *const c_void, StringList, StringList
            ) -> c_int;
            // SAFETY: the symbol has this signature, and the arguments are the caller's.
            unsafe {
                let next_spawn = mem::transmute::<*mut c_void, Spawn>($next.get_address());
                execute_with_environment(environment, |environment| {
                    next_spawn(pid, path, actions, attributes, arguments, environment)
                })
            }
        }
    )*};
}

interpose_spawn!(posix_spawn => NEXT_POSIX_SPAWN, posix_spawnp => NEXT_POSIX_SPAWNP);

/// For the functions that start a shell with `environ` through a call within the C library.
#[inline(never)]
fn remove_unloadable_library() {
    let Some(library_path) = find_unloadable_path() else { return };
    let mut variable = [0; MAX_PRELOAD_LENGTH];
    // SAFETY: the strings end with NUL. Replacing a value stores one pointer and frees nothing, so other threads may read.
    unsafe {
        if let Some(preload_list) = libc::getenv(c"LD_PRELOAD".as_ptr()).as_ref()
            && write_preload_variable(&mut variable, CStr::from_ptr(preload_list).to_bytes(), library_path)
                .is_some()
        {
            libc::setenv(c"LD_PRELOAD".as_ptr(), variable[PRELOAD_PREFIX.len()..].as_ptr().cast(), 1);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn system(command: *const c_char) -> c_int {
    remove_unloadable_library();
    // SAFETY: the symbol has this signature, and the argument is the caller's.
    unsafe { get_next_function!(system: unsafe extern "C-unwind" fn(*const c_char) -> c_int)(command) }
}

#[unsafe(no_mangle)]
unsafe extern "C-unwind" fn popen(command: *const c_char, mode: *const c_char) -> *mut c_void {
    type Popen = unsafe extern "C-unwind" fn(*const c_char, *const c_char) -> *mut c_void;
    remove_unloadable_library();
    // SAFETY: the symbol has this signature, and the arguments are the caller's.
    unsafe { get_next_function!(popen: Popen)(command, mode) }
}

/// Stable Rust cannot define a variadic function, so these join the arguments in registers to those on the stack.
#[cfg(target_arch = "x86_64")]
mod argument_lists {
    use super::*;

    /// # Safety
    /// `arguments` ends with null, which the environment follows.
    unsafe extern "C" fn execute_with_trailing_environment(
        path: *const c_char,
        arguments: StringList,
    ) -> c_int {
        // SAFETY: the caller's guarantee.
        unsafe {
            let mut end = arguments;
            while !end.read().is_null() {
                end = end.add(1);
            }
            execve(path, arguments, end.add(1).read().cast())
        }
    }

    macro_rules! interpose_argument_list {
        ($($name:ident => $function:ident;)*) => {$(
            // SAFETY: the list replaces the return address during the call, and the stack is then aligned to 16 bytes.
            #[unsafe(naked)]
            #[unsafe(no_mangle)]
            unsafe extern "C" fn $name() -> c_int {
                std::arch::naked_asm!(
                    "pop rax; push r9; push r8; push rcx; push rdx; push rsi; mov rsi, rsp; push rax",
                    "call {function}",
                    "pop rcx; add rsp, 40; push rcx; ret",
                    function = sym $function,
                )
            }
        )*};
    }

    interpose_argument_list! {
        execl => execv;
        execlp => execvp;
        execle => execute_with_trailing_environment;
    }
}
