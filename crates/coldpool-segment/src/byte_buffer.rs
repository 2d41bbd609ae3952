//! Holds an encoder's bytes: on the heap in the service, and in a VM's process where no core dump includes them.

use std::io;
use std::ops::{Deref, DerefMut};

use coldpool_linux::mapping::MappedArray;

pub(crate) enum ByteBuffer {
    Heap(Vec<u8>),
    /// With the number of bytes in use. It cannot grow beyond the mapping.
    Mapped(MappedArray<u8>, usize),
}

impl Default for ByteBuffer {
    fn default() -> Self {
        Self::Heap(Vec::new())
    }
}

impl ByteBuffer {
    /// Maps `capacity` zeros, of which the first `length` are in use.
    pub fn map(capacity: usize, length: usize) -> io::Result<Self> {
        Ok(Self::Mapped(MappedArray::new(capacity)?, length))
    }

    pub fn extend_from_slice(&mut self, bytes: &[u8]) {
        match self {
            Self::Heap(vector) => vector.extend_from_slice(bytes),
            Self::Mapped(array, length) => {
                array[*length..][..bytes.len()].copy_from_slice(bytes);
                *length += bytes.len();
            }
        }
    }

    pub fn clear(&mut self) {
        match self {
            Self::Heap(vector) => vector.clear(),
            Self::Mapped(_, length) => *length = 0,
        }
    }
}

impl Deref for ByteBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Heap(vector) => vector,
            Self::Mapped(array, length) => &array[..*length],
        }
    }
}

impl DerefMut for ByteBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(vector) => vector,
            Self::Mapped(array, length) => &mut array[..*length],
        }
    }
}
