//! Erases what a computation leaves in the stack and the vector registers, both of which a core dump includes.

use std::arch::asm;

/// Calls `body`, which handles a key or guest bytes.
pub fn run_and_erase<T>(body: impl FnOnce() -> T) -> T {
    #[inline(never)]
    fn run_in_own_frame<T>(body: impl FnOnce() -> T) -> T {
        body()
    }
    #[inline(never)]
    fn overwrite_stack() {
        std::hint::black_box(&mut [0_u8; 32 << 10]);
    }
    let result = run_in_own_frame(body);
    overwrite_stack();
    clear_vector_registers();
    result
}

/// Repeats `$instruction` with each of `$indexes` for `\n`.
macro_rules! clear_registers {
    ($instruction:literal, $($indexes:literal),+) => {
        // SAFETY: the caller has checked that the registers exist, and the ABI lets a call overwrite them.
        unsafe {
            asm!($(concat!(".irp n, ", $indexes), $instruction, ".endr",)+ clobber_abi("C"), options(nomem, nostack))
        }
    };
}

#[cfg(target_arch = "x86_64")]
fn clear_vector_registers() {
    if is_x86_feature_detected!("avx512vl") {
        clear_registers!(r"vpxord xmm\n, xmm\n, xmm\n", "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31");
    }
    if is_x86_feature_detected!("avx") {
        clear_registers!("vzeroall", "0");
    } else {
        clear_registers!(r"pxor xmm\n, xmm\n", "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15");
    }
}

#[cfg(target_arch = "aarch64")]
fn clear_vector_registers() {
    clear_registers!(
        r"movi v\n\().16b, #0",
        "0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15",
        "16,17,18,19,20,21,22,23,24,25,26,27,28,29,30,31"
    );
}
