//! The shared memory through which an agent passes the data of blocks to one thread of a task.
//!
//! It has only bytes that were sent to that task. The agent writes a slot only while the task has
//! released it, and never reads one. Seals keep the task from writing or resizing the memory.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

/// The agent fills one slot while the task stores the other. A page is allocated at its first use.
pub const SLOT_COUNT: u8 = 2;
pub const SLOT_BYTES: usize = 1 << 20;
const BUFFER_BYTES: usize = SLOT_COUNT as usize * SLOT_BYTES;

/// A mapping of [`BUFFER_BYTES`] of a file that cannot shrink.
struct Mapping(*mut u8);

#[expect(unsafe_code, reason = "it owns its pointer")]
// SAFETY: a mapping belongs to the process, not to a thread.
unsafe impl Send for Mapping {}

impl Mapping {
    #[expect(unsafe_code, reason = "mmap has no safe binding")]
    fn new(file: &OwnedFd, protection: libc::c_int) -> io::Result<Self> {
        let (address, flags, file) = (std::ptr::null_mut(), libc::MAP_SHARED, file.as_raw_fd());
        // SAFETY: the kernel chooses an unused address.
        match unsafe { libc::mmap(address, BUFFER_BYTES, protection, flags, file, 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Self(start.cast())),
        }
    }

    fn get_slot(&self, index: u8) -> Option<*mut [u8]> {
        let start = self.0.wrapping_add(usize::from(index) * SLOT_BYTES);
        (index < SLOT_COUNT).then(|| std::ptr::slice_from_raw_parts_mut(start, SLOT_BYTES))
    }
}

impl Drop for Mapping {
    #[expect(unsafe_code, reason = "munmap has no safe binding")]
    fn drop(&mut self) {
        // SAFETY: every reference to a slot borrows the owner of this mapping.
        unsafe { libc::munmap(self.0.cast(), BUFFER_BYTES) };
    }
}

/// The agent's end.
pub struct SendBuffer(Mapping);

impl SendBuffer {
    /// Creates a buffer, and sends its descriptor as the first byte on `socket`.
    pub fn create(socket: impl AsFd) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("cep-blocks", flags)?;
        rustix::fs::ftruncate(&file, BUFFER_BYTES as u64)?;
        let mapping = Mapping::new(&file, libc::PROT_READ | libc::PROT_WRITE)?;
        // Linux has this seal since 5.1. Without it, a task can damage only its own bytes.
        let _ = fcntl_add_seals(&file, SealFlags::FUTURE_WRITE);
        fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, files) = (SendAncillaryBuffer::new(&mut space), [file.as_fd()]);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let data = [IoSlice::new(&[0])];
        rustix::net::sendmsg(socket, &data, &mut control, SendFlags::NOSIGNAL)?;
        Ok(Self(mapping))
    }

    /// Returns the slot `index`, which the task must have released.
    #[expect(unsafe_code, reason = "shared memory has no safe binding")]
    pub fn get_slot(&mut self, index: u8) -> Option<&mut [u8]> {
        // SAFETY: the slot is mapped for writing, and `self` is borrowed exclusively.
        self.0.get_slot(index).map(|slot| unsafe { &mut *slot })
    }
}

/// The task's end.
pub(super) struct ReceiveBuffer(Mapping);

impl ReceiveBuffer {
    /// Waits for the descriptor of a [`SendBuffer`] on the blocking `socket`.
    pub fn receive(socket: &UnixStream) -> io::Result<Self> {
        let file = receive_descriptor(socket)?;
        let is_valid = fcntl_get_seals(&file)?.contains(SealFlags::SHRINK)
            && fstat(&file)?.st_size == BUFFER_BYTES as i64;
        match is_valid {
            true => Mapping::new(&file, libc::PROT_READ).map(Self),
            false => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// Returns the slot `index`. The caller releases it to the agent only after its last use.
    #[expect(unsafe_code, reason = "shared memory has no safe binding")]
    pub fn get_slot(&self, index: u8) -> Option<&[u8]> {
        // SAFETY: the slot is mapped, and the agent does not write it until it is released.
        self.0.get_slot(index).map(|slot| unsafe { &*slot })
    }
}

fn receive_descriptor(socket: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
    rustix::io::retry_on_intr(|| {
        let mut data = [IoSliceMut::new(&mut byte)];
        rustix::net::recvmsg(socket, &mut data, &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let file = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut files) => files.next(),
        _ => None,
    });
    file.ok_or(io::ErrorKind::UnexpectedEof.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_task_reads_the_slots_after_its_agent_has_ended() {
        let (agent, task) = UnixStream::pair().unwrap();
        let mut sender = SendBuffer::create(&agent).unwrap();
        sender.get_slot(1).unwrap().fill(7);
        drop((sender, agent));

        let receiver = ReceiveBuffer::receive(&task).unwrap();
        assert!(receiver.get_slot(0).unwrap() == vec![0; SLOT_BYTES]);
        assert!(receiver.get_slot(1).unwrap() == vec![7; SLOT_BYTES]);
        assert!(receiver.get_slot(SLOT_COUNT).is_none());
        assert!(ReceiveBuffer::receive(&task).is_err());
    }

    #[test]
    fn a_task_can_neither_write_nor_resize_its_buffer() {
        let (agent, task) = UnixStream::pair().unwrap();
        let _sender = SendBuffer::create(&agent).unwrap();
        let file = receive_descriptor(&task).unwrap();

        assert!(Mapping::new(&file, libc::PROT_WRITE).is_err());
        assert!(rustix::io::write(&file, &[1]).is_err());
        assert!(rustix::fs::ftruncate(&file, 0).is_err());
    }
}
