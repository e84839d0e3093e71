//! Writes a file through io_uring, with several writes in flight.

use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};

use crate::system::OutputFile;

/// Writes `block` repeatedly to the first `byte_count` bytes of `output`.
pub fn write_blocks(output: &OutputFile, block: &[u8], byte_count: usize, queue_depth: usize) {
    let mut ring = IoUring::new(queue_depth as u32).unwrap();
    let (mut offsets, mut pending_count) = ((0..byte_count).step_by(block.len()), 0);
    loop {
        for offset in offsets.by_ref().take(queue_depth - pending_count) {
            output.prepare_range(offset, block.len());
            let descriptor = types::Fd(output.file.as_raw_fd());
            let write = opcode::Write::new(descriptor, block.as_ptr(), block.len() as u32);
            let entry = write.offset(offset as u64).build();
            unsafe { ring.submission().push(&entry).unwrap() };
            pending_count += 1;
        }
        if pending_count == 0 {
            return;
        }
        ring.submit_and_wait(1).unwrap();
        for completion in ring.completion() {
            assert_eq!(completion.result() as usize, block.len());
            pending_count -= 1;
        }
    }
}
