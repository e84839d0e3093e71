//! Repeats a request whose connection may be stuck.

use std::time::Duration;

/// Returns the result of `first`. If that takes longer than `delay`, `second` runs too, and its success
/// is returned instead.
pub(super) async fn hedge_request<T, E>(
    first: impl Future<Output = Result<T, E>>,
    delay: Duration,
    second: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    let delayed = async {
        tokio::time::sleep(delay).await;
        second.await
    };
    tokio::select! {
        biased;
        result = first => result,
        Ok(response) = delayed => Ok(response),
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_success_of_the_second_request_ends_the_wait_for_the_first() {
        let respond = async |duration_ms, result: Result<u8, u8>| {
            sleep(Duration::from_millis(duration_ms)).await;
            result
        };
        for (first_ms, second_result, expected, expected_ms) in [
            (40, Ok(2), Err(1), 40),
            (3000, Ok(2), Ok(2), 60),
            (3000, Err(2), Err(1), 3000),
        ] {
            let (start, delay) = (Instant::now(), Duration::from_millis(50));
            let result =
                hedge_request(respond(first_ms, Err(1)), delay, respond(10, second_result));
            assert_eq!(result.await, expected);
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }
}
