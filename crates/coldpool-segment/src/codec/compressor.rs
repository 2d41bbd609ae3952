//! A zstd context that compresses single pages at level 1, in a workspace that its owner chooses.

use zstd::zstd_safe::zstd_sys::{self, ZSTD_cParameter};

use crate::byte_buffer::ByteBuffer;
use crate::{PAGE_SIZE, Page};

const LEVEL: i32 = 1;

/// The context occupies the start of the workspace, and needs no destructor.
pub(crate) struct Compressor {
    workspace: ByteBuffer,
}

impl Compressor {
    pub fn get_workspace_bytes() -> usize {
        // SAFETY: the calls take and return only values.
        unsafe {
            zstd_sys::ZSTD_estimateCCtxSize_usingCParams(zstd_sys::ZSTD_getCParams(
                LEVEL,
                PAGE_SIZE as u64,
                0,
            ))
        }
    }

    /// # Panics
    /// If `workspace` has fewer than [`Self::get_workspace_bytes`].
    pub fn new(mut workspace: ByteBuffer) -> Self {
        assert!(workspace.len() >= Self::get_workspace_bytes());
        // SAFETY: the calls write only to the workspace, whose bytes never move. The first checks their alignment.
        unsafe {
            let context = zstd_sys::ZSTD_initStaticCCtx(workspace.as_mut_ptr().cast(), workspace.len());
            assert_eq!(context.cast(), workspace.as_mut_ptr());
            zstd_sys::ZSTD_CCtx_setParameter(context, ZSTD_cParameter::ZSTD_c_compressionLevel, LEVEL);
            zstd_sys::ZSTD_CCtx_setParameter(context, ZSTD_cParameter::ZSTD_c_contentSizeFlag, 0);
        }
        Self { workspace }
    }

    /// Returns the length of the frame, or `None` if it does not fit in `output`.
    pub fn compress(&mut self, output: &mut [u8], page: &Page) -> Option<usize> {
        // SAFETY: `new` initialized the context, and the call stays within the lengths of both slices.
        let length = unsafe {
            zstd_sys::ZSTD_compress2(
                self.workspace.as_mut_ptr().cast(),
                output.as_mut_ptr().cast(),
                output.len(),
                page.as_ptr().cast(),
                page.len(),
            )
        };
        // An error code is a small negative number.
        (length <= output.len()).then_some(length)
    }
}
