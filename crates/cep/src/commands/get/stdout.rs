//! Writes an ordered stream to stdout.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::fd::AsFd;
use std::time::Duration;

use cep_peer::{Error, StreamReader};
use cep_store::files::close_file;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::standard_streams::StandardStream;
use tokio::time::timeout;

/// The default of 64 KiB costs two context switches per 64 KiB. This is the default limit for a user.
const PIPE_BYTES: usize = 1 << 20;
/// No event says that a pipe has become empty.
const PIPE_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Copies `reader` to stdout, on a thread that a blocked consumer may hold indefinitely.
pub async fn write_stream(mut reader: StreamReader) -> Result<(), Error> {
    // This fails for a file or a terminal, and beyond the user's quota of pipe buffers.
    let _ = rustix::pipe::fcntl_setpipe_size(io::stdout(), PIPE_BYTES);
    let mode = fstat(io::stdout()).map_or(0, |status| status.st_mode);
    let file_type = FileType::from_raw_mode(mode);
    let copy = async move {
        while let Some(block) = read_block(&mut reader, file_type).await? {
            StandardStream::Stdout
                .write_blocking(&block)
                .map_err(|error| Error::failed("write to stdout", error))?;
        }
        // NFS, Lustre and FUSE may report a failed write only when a descriptor is closed.
        (io::stdout().as_fd().try_clone_to_owned())
            .and_then(|descriptor| close_file(descriptor.into()))
            .map_err(|error| Error::failed("write to stdout", error))
    };
    let (runtime, (sender, result)) = (Handle::current(), oneshot::channel());
    std::thread::Builder::new()
        .name("cep-stdout".to_owned())
        .spawn(move || sender.send(runtime.block_on(copy)))
        .map_err(|error| Error::failed("start the thread that writes to stdout", error))?;
    result.await.expect("a panic ends the process")
}

/// Returns the next block. The consumer needs it only once it has emptied the pipe or the socket.
async fn read_block(
    reader: &mut StreamReader,
    file_type: FileType,
) -> Result<Option<impl Deref<Target = [u8]> + use<>>, Error> {
    while has_unread_bytes(file_type) {
        if let Ok(result) = timeout(PIPE_POLL_INTERVAL, reader.prefetch_block()).await {
            return result;
        }
    }
    reader.read_block().await
}

/// Returns whether stdout, of `file_type`, buffers bytes for a consumer that can still read them.
fn has_unread_bytes(file_type: FileType) -> bool {
    let stdout = io::stdout();
    let byte_count = match file_type {
        FileType::Fifo => rustix::io::ioctl_fionread(&stdout).unwrap_or(0),
        FileType::Socket => cep_transport::count_undelivered_bytes(&stdout).unwrap_or(0),
        _ => 0,
    };
    // Without a reader it has the event `ERR` or `HUP`, which need no flag.
    let mut events = [PollFd::new(&stdout, PollFlags::empty())];
    byte_count > 0 && poll(&mut events, Some(&Default::default())) != Ok(1)
}

/// Lets the consumer see the end of the stream while this process goes on relaying.
pub fn close_stdout() -> io::Result<()> {
    let null = File::options().write(true).open("/dev/null")?;
    Ok(rustix::stdio::dup2_stdout(null)?)
}
