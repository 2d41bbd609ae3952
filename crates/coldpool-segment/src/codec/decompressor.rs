//! zstd decompression contexts outside the heap: they keep literals, which no core dump may include.

use coldpool_linux::mapping::MappedArray;
use zstd::zstd_safe::zstd_sys;

use super::map_buffer;

/// The context occupies the start of the workspace, and needs no destructor.
pub(crate) struct Decompressor {
    workspace: MappedArray<u8>,
}

impl Decompressor {
    pub fn new() -> Self {
        // SAFETY: the call has no arguments and returns a constant.
        let mut workspace = map_buffer(unsafe { zstd_sys::ZSTD_estimateDCtxSize() });
        // SAFETY: the call writes only to the workspace, which is page-aligned and never moves.
        let context =
            unsafe { zstd_sys::ZSTD_initStaticDCtx(workspace.as_mut_ptr().cast(), workspace.len()) };
        assert_eq!(context.cast(), workspace.as_mut_ptr());
        Self { workspace }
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

/// Decompresses one frame on demand, one zstd block at a time.
pub(super) struct FrameDecoder {
    decompressor: Decompressor,
    /// The context points into it between calls, so it lives as long as the context.
    output: MappedArray<u8>,
    output_length: usize,
    max_length: usize,
    /// The bytes of the frame that are consumed; `None` before the first frame and after an error.
    input_offset: Option<usize>,
}

impl FrameDecoder {
    pub fn new(capacity: usize) -> Self {
        let (decompressor, output) = (Decompressor::new(), map_buffer(capacity));
        Self { decompressor, output, output_length: 0, max_length: 0, input_offset: None }
    }

    /// Discards the current frame. The new one is malformed if it has more than `max_length` bytes of content.
    pub fn start_frame(&mut self, max_length: usize) {
        // SAFETY: `Decompressor::new` initialized the context.
        unsafe { zstd_sys::ZSTD_decompressBegin(self.decompressor.workspace.as_mut_ptr().cast()) };
        (self.output_length, self.max_length, self.input_offset) = (0, max_length, Some(0));
    }

    pub fn get_output(&self) -> &[u8] {
        &self.output[..self.output_length]
    }

    /// Consumes the next header or block of `frame`. Returns `None` if that is malformed or the frame has ended.
    pub fn advance(&mut self, frame: &[u8]) -> Option<()> {
        let input_length = self.get_next_input_length()?;
        let input_offset = self.input_offset.take()?;
        let input = frame.get(input_offset..)?.get(..input_length).filter(|input| !input.is_empty())?;
        let output = &mut self.output[self.output_length..self.max_length];
        // SAFETY: the call stays within the lengths of both slices, and reads the earlier output of this frame,
        // which precedes `output` in the same mapping. `input_offset` shows that no call has failed since `start_frame`.
        let length = unsafe {
            zstd_sys::ZSTD_decompressContinue(
                self.decompressor.workspace.as_mut_ptr().cast(),
                output.as_mut_ptr().cast(),
                output.len(),
                input.as_ptr().cast(),
                input.len(),
            )
        };
        // An error code is a small negative number.
        (length <= output.len()).then(|| {
            self.output_length += length;
            self.input_offset = Some(input_offset + input_length);
        })
    }

    /// Consumes the rest of `frame`. Returns `None` if it is malformed or has trailing bytes.
    pub fn finish_frame(&mut self, frame: &[u8]) -> Option<()> {
        while self.get_next_input_length()? > 0 {
            self.advance(frame)?;
        }
        (self.input_offset? == frame.len()).then_some(())
    }

    fn get_next_input_length(&mut self) -> Option<usize> {
        // SAFETY: the context is initialized, and the call only reads one of its fields.
        let length = unsafe {
            zstd_sys::ZSTD_nextSrcSizeToDecompress(self.decompressor.workspace.as_mut_ptr().cast())
        };
        self.input_offset.map(|_| length)
    }
}
