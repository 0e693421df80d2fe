//! Memory that is touched before jobs are due, so that they do not start with page faults.
//!
//! The first write to a page costs up to 4 s per GB in a virtual machine (`journal/scheduling.md`).
//! The reserve is freed when the jobs become due, and the allocator hands its pages to them.

use std::io;

use flume::{Receiver, Sender};

const BLOCK_SIZE_BYTES: usize = 16 << 20;

/// A thread that holds a requested amount of resident memory. Dropping it ends the thread.
pub(crate) struct MemoryReserve {
    sender: Sender<usize>,
    block_count: usize,
}

impl MemoryReserve {
    /// Starts the thread with an empty reserve.
    pub(crate) fn new() -> io::Result<Self> {
        let (sender, receiver) = flume::unbounded();
        std::thread::Builder::new()
            .name("reserve".to_owned())
            .spawn(move || hold_blocks(&receiver))?;
        Ok(Self {
            sender,
            block_count: 0,
        })
    }

    /// Sets the size of the reserve, which is rounded down to whole blocks.
    pub(crate) fn set_size(&mut self, size_bytes: usize) {
        let block_count = size_bytes / BLOCK_SIZE_BYTES;
        if std::mem::replace(&mut self.block_count, block_count) != block_count {
            // The thread ends only after the sender is dropped.
            let _ = self.sender.send(block_count);
        }
    }
}

fn hold_blocks(receiver: &Receiver<usize>) {
    let mut blocks = Vec::new();
    for block_count in receiver {
        blocks.truncate(block_count);
        while blocks.len() < block_count && receiver.is_empty() {
            blocks.push(std::hint::black_box(vec![1u8; BLOCK_SIZE_BYTES]));
        }
    }
}
