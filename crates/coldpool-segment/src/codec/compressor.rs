//! A zstd compression context outside the heap: it keeps literals, which no core dump may include.

use std::io;

use coldpool_linux::mapping::MappedArray;
use zstd::zstd_safe::zstd_sys;

use crate::{PAGE_SIZE, Page, Record, RecordKind};

const COMPRESSION_LEVEL: i32 = 1;

/// Encodes records of the fast tier in a VM's process. The context needs no destructor.
pub struct PageCompressor {
    workspace: MappedArray<u8>,
    output: MappedArray<u8>,
}

impl PageCompressor {
    pub fn new() -> io::Result<Self> {
        // SAFETY: both calls compute a value from their arguments.
        let workspace_size = unsafe {
            let parameters = zstd_sys::ZSTD_getCParams(COMPRESSION_LEVEL, PAGE_SIZE as u64, 0);
            zstd_sys::ZSTD_estimateCCtxSize_usingCParams(parameters)
        };
        let mut workspace = MappedArray::<u8>::new(workspace_size)?;
        // SAFETY: the call writes only to the workspace, which is page-aligned and never moves.
        let context =
            unsafe { zstd_sys::ZSTD_initStaticCCtx(workspace.as_mut_ptr().cast(), workspace.len()) };
        assert_eq!(context.cast(), workspace.as_mut_ptr());
        Ok(Self { workspace, output: MappedArray::new(PAGE_SIZE)? })
    }

    pub fn encode_page<'a>(&'a mut self, page: &'a Page) -> Record<'a> {
        // SAFETY: `new` initialized the context, and the call stays within the lengths of both slices.
        let length = unsafe {
            zstd_sys::ZSTD_compressCCtx(
                self.workspace.as_mut_ptr().cast(),
                self.output.as_mut_ptr().cast(),
                self.output.len(),
                page.as_ptr().cast(),
                page.len(),
                COMPRESSION_LEVEL,
            )
        };
        // An error code is a small negative number.
        match self.output.get(..length) {
            Some(frame) => Record::new(RecordKind::Zstd, frame).or_raw(page),
            None => Record::new(RecordKind::Raw, page),
        }
    }
}
