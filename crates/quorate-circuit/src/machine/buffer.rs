//! Buffers for shares, and their reuse.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

/// Secret bytes that are erased when dropped.
#[derive(Clone, Default, derive_more::Debug)]
#[debug("Buffer({size_bytes} redacted bytes)")]
pub struct Buffer {
    /// Never shrinks, so that reuse needs no initialization.
    storage: Vec<u8>,
    size_bytes: usize,
}

impl Buffer {
    /// Allocates `size_bytes` zero bytes.
    pub fn new(size_bytes: usize) -> Self {
        vec![0; size_bytes].into()
    }

    /// Changes the size. The content is unspecified afterwards.
    fn set_size(&mut self, size_bytes: usize) {
        if size_bytes > self.storage.len() {
            *self = Self::new(size_bytes);
        }
        self.size_bytes = size_bytes;
    }
}

impl From<Vec<u8>> for Buffer {
    fn from(storage: Vec<u8>) -> Self {
        Self {
            size_bytes: storage.len(),
            storage,
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        &self.storage[..self.size_bytes]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[..self.size_bytes]
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // `memset` behind an optimization barrier: `zeroize` writes one byte per instruction.
        // On an empty vector it can take a microcode assist for the dangling pointer.
        if !self.storage.is_empty() {
            self.storage.fill(0);
            std::hint::black_box(&self.storage);
        }
    }
}

/// Recycles the buffers of stored values.
#[derive(Default)]
pub(super) struct BufferPool {
    /// Oldest first.
    idle: Vec<Buffer>,
    /// The storage of all buffers, idle or in use.
    allocated_bytes: usize,
}

impl BufferPool {
    /// Bounds the search in [`Self::take_buffer`].
    const MAX_IDLE_COUNT: usize = 64;

    /// Returns a buffer with unspecified content. Idle buffers are dropped to keep the total
    /// within `limit_bytes`.
    pub fn take_buffer(&mut self, size_bytes: usize, limit_bytes: usize) -> Buffer {
        let allowed_sizes = size_bytes..=size_bytes + size_bytes / 8;
        let is_fitting = |buffer: &Buffer| allowed_sizes.contains(&buffer.storage.len());
        // The most recently freed buffer is the most likely to be in the cache.
        if let Some(index) = self.idle.iter().rposition(is_fitting) {
            let mut buffer = self.idle.remove(index);
            buffer.set_size(size_bytes);
            return buffer;
        }
        self.allocated_bytes += size_bytes;
        self.trim_idle(limit_bytes);
        Buffer::new(size_bytes)
    }

    pub fn return_buffer(&mut self, buffer: Buffer, limit_bytes: usize) {
        self.idle.push(buffer);
        self.trim_idle(limit_bytes);
    }

    fn trim_idle(&mut self, limit_bytes: usize) {
        while !self.idle.is_empty()
            && (self.allocated_bytes > limit_bytes || self.idle.len() > Self::MAX_IDLE_COUNT)
        {
            self.allocated_bytes -= self.idle.remove(0).storage.len();
        }
    }
}

/// A stack of small buffers that stay in the cache.
#[derive(Default)]
pub(super) struct Scratch(RefCell<Vec<Buffer>>);

impl Scratch {
    /// Returns a tile with unspecified content.
    pub fn take_tile(&self, size_bytes: usize) -> ScratchTile<'_> {
        let mut buffer = self.0.borrow_mut().pop().unwrap_or_default();
        buffer.set_size(size_bytes);
        ScratchTile {
            buffer,
            scratch: self,
        }
    }
}

/// A buffer that returns to its [`Scratch`] when dropped.
#[derive(derive_more::Deref, derive_more::DerefMut)]
pub(super) struct ScratchTile<'a> {
    #[deref(forward)]
    #[deref_mut(forward)]
    buffer: Buffer,
    scratch: &'a Scratch,
}

impl ScratchTile<'_> {
    pub fn remove_prefix(&mut self, size_bytes: usize) {
        if size_bytes > 0 {
            self.buffer.copy_within(size_bytes.., 0);
            self.buffer.size_bytes -= size_bytes;
        }
    }
}

impl Drop for ScratchTile<'_> {
    fn drop(&mut self) {
        let buffer = std::mem::take(&mut self.buffer);
        self.scratch.0.borrow_mut().push(buffer);
    }
}
