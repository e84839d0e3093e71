//! The congestion window of a connection, at the granularity of responses.

use std::collections::VecDeque;

use super::network::FRAME_BYTES;

const INITIAL_WINDOW_BYTES: u64 = 10 * FRAME_BYTES;
const MIN_WINDOW_BYTES: u64 = 2 * FRAME_BYTES;
/// CUBIC's reduction after a loss.
const DECREASE_FACTOR: f64 = 0.7;

/// The sending end of a connection, whose messages are `T`.
pub(super) struct Socket<T> {
    window_bytes: u64,
    is_in_slow_start: bool,
    in_flight_bytes: u64,
    unsent: VecDeque<(u64, T)>,
}

impl<T> Default for Socket<T> {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            is_in_slow_start: true,
            in_flight_bytes: 0,
            unsent: VecDeque::new(),
        }
    }
}

impl<T> Socket<T> {
    pub fn push_message(&mut self, byte_count: u64, message: T) {
        self.unsent.push_back((byte_count, message));
    }

    /// Returns the next message if the window has space for at least half of it.
    pub fn pop_message(&mut self) -> Option<T> {
        let fits = |(byte_count, _): &mut (u64, T)| {
            self.in_flight_bytes == 0 || self.in_flight_bytes + *byte_count / 2 <= self.window_bytes
        };
        let (byte_count, message) = self.unsent.pop_front_if(fits)?;
        self.in_flight_bytes += byte_count;
        Some(message)
    }

    pub fn handle_acknowledgement(&mut self, byte_count: u64) {
        if self.is_in_slow_start {
            self.window_bytes = self.window_bytes.max(2 * self.in_flight_bytes);
        } else if !self.unsent.is_empty() {
            self.window_bytes += FRAME_BYTES * byte_count / self.window_bytes / 2;
        }
        self.in_flight_bytes -= byte_count;
    }

    pub fn handle_loss(&mut self) {
        let used_bytes = self.window_bytes.min(self.in_flight_bytes) as f64;
        self.window_bytes = MIN_WINDOW_BYTES.max((used_bytes * DECREASE_FACTOR) as u64);
        self.is_in_slow_start = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_holds_messages_back_until_an_acknowledgement() {
        let mut socket = Socket::default();
        (0..3).for_each(|index| socket.push_message(2 * FRAME_BYTES, index));
        assert_eq!(
            [socket.pop_message(), socket.pop_message()],
            [Some(0), Some(1)]
        );
        socket.handle_loss();
        assert_eq!(socket.pop_message(), None);
        socket.handle_acknowledgement(2 * FRAME_BYTES);
        assert_eq!(socket.pop_message(), Some(2));
    }
}
