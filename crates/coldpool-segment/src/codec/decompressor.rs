//! A zstd decompression context outside the heap: it keeps literals, which no core dump may include.

use std::io;

use coldpool_linux::mapping::MappedArray;
use zstd::zstd_safe::zstd_sys;

/// The context occupies the start of the workspace, and needs no destructor.
pub(crate) struct Decompressor {
    workspace: MappedArray<u8>,
}

impl Decompressor {
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call has no arguments and returns a constant.
        let mut workspace = MappedArray::<u8>::new(unsafe { zstd_sys::ZSTD_estimateDCtxSize() })?;
        // SAFETY: the call writes only to the workspace, which is page-aligned and never moves.
        let context =
            unsafe { zstd_sys::ZSTD_initStaticDCtx(workspace.as_mut_ptr().cast(), workspace.len()) };
        assert_eq!(context.cast(), workspace.as_mut_ptr());
        Ok(Self { workspace })
    }

    /// Returns the length of the output, or `None` if `frames` are malformed or do not fit in `output`.
    pub fn decompress(&mut self, output: &mut [u8], frames: &[u8]) -> Option<usize> {
        // SAFETY: `new` initialized the context, and the call stays within the lengths of both slices.
        let length = unsafe {
            zstd_sys::ZSTD_decompressDCtx(
                self.workspace.as_mut_ptr().cast(),
                output.as_mut_ptr().cast(),
                output.len(),
                frames.as_ptr().cast(),
                frames.len(),
            )
        };
        // An error code is a small negative number.
        (length <= output.len()).then_some(length)
    }
}
