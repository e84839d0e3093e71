//! Reads and sets the options of a source's sockets.

use std::os::fd::AsRawFd;

use tokio::net::{TcpListener, TcpStream};

/// Returns the memory of the packets of `socket` that wait in the queue of the local device.
///
/// Unlike `SIOCOUTQ`, it excludes the bytes that are in the network or wait for the receiver.
#[expect(unsafe_code, reason = "no safe binding has SO_MEMINFO")]
pub(super) fn get_device_queue_bytes(socket: &TcpStream) -> u64 {
    let mut values = [0_u32; libc::SK_MEMINFO_WMEM_ALLOC as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: `values` has `length` writable bytes, and the kernel writes no more than that. After
    // a failure it keeps its zeros.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            values.as_mut_ptr().cast(),
            &raw mut length,
        );
    }
    values[libc::SK_MEMINFO_WMEM_ALLOC as usize].into()
}

/// Selects CUBIC for the connections of `listener` if the host permits it, and otherwise keeps the host's default.
///
/// The receiver's window already bounds the queues. BBR would pace each connection at a rate that
/// it has estimated from short bursts, which delays every hop of a relay chain. A connection
/// that has started with BBR keeps its pacing timer, so a selection after `accept` is too late.
pub(super) fn select_congestion_control(listener: &TcpListener) {
    let _ = rustix::net::sockopt::set_tcp_congestion(listener, "cubic");
}
