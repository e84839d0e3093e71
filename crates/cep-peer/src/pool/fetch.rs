//! Sends one pull to the sources that a [`SourceChoice`] selects.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use cep_core::source_choice::{COMPARISON_DELAY, Source, SourceChoice, Step};
use cep_layout::NodeId;
use cep_messages::cache::CACHE_PEER;
use cep_messages::catalog::NodeContact;
use cep_messages::pull::Pull;
use tokio::time::timeout;

use super::channel::Exchange;
use super::driver::Driver;
use super::request::{Event, Request, Response, Route, TrafficClass};

/// Why a fetch has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum FetchRefusal {
    /// The remaining sources are busy.
    Busy,
    /// The remaining sources are silent. Their pulls stay, and the fetch may be continued.
    Silent,
    /// Every source has failed or answered.
    Exhausted,
}

/// What the sources of a fetch have sent. Pulls that were merged count for one of their fetches.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct FetchCounts {
    pub answered_pull_count: u64,
    pub busy_pull_count: u64,
    pub payload_bytes: u64,
}

/// One pull of a reader without a planner. Dropping it cancels the attempts that are running.
pub struct Fetch {
    driver: Arc<Driver>,
    class: TrafficClass,
    pull: Pull,
    choice: SourceChoice,
    attempts: Vec<Exchange>,
    pub counts: FetchCounts,
}

/// Returns the sources of those of `holders` that have an entry in `contacts`.
pub fn list_sources(holders: &[NodeId], contacts: &BTreeMap<NodeId, NodeContact>) -> Vec<Source> {
    let find_source = |&node| {
        let (address, holder) = (contacts.get(&node)?.address, Some(node));
        Some(Source { address, holder })
    };
    holders.iter().filter_map(find_source).collect()
}

impl Fetch {
    pub(super) fn new(
        driver: Arc<Driver>,
        class: TrafficClass,
        pull: Pull,
        choice: SourceChoice,
    ) -> Self {
        Self {
            driver,
            class,
            pull,
            choice,
            attempts: Vec::new(),
            counts: FetchCounts::default(),
        }
    }

    /// Returns whether any source has yet to answer the pull.
    pub fn has_attempts(&self) -> bool {
        !self.attempts.is_empty()
    }

    pub fn get_choice(&mut self) -> &mut SourceChoice {
        &mut self.choice
    }

    /// Returns the next response of any source. Each source gives at most one. Cancel-safe.
    pub async fn next_response(&mut self) -> Result<(Source, Response), FetchRefusal> {
        loop {
            let step = self.driver.update(|state, now| {
                (self.choice).poll_step(now, &mut state.meters, &state.monitor)
            });
            match step {
                Step::Pull(source) => self.start_attempt(source),
                Step::Cancel(source) => {
                    (self.attempts).retain(|attempt| attempt.get_source() != source)
                }
                Step::Wait => {
                    if let Some(response) = self.wait_for_answer().await {
                        return Ok(response);
                    }
                }
                Step::Silent => return Err(FetchRefusal::Silent),
                Step::Busy => return Err(FetchRefusal::Busy),
                Step::Exhausted => return Err(FetchRefusal::Exhausted),
            }
        }
    }

    /// Waits briefly for the running attempts, and returns a response if one arrives. Cancel-safe.
    pub async fn wait_for_answer(&mut self) -> Option<(Source, Response)> {
        let answer = poll_fn(|context| {
            let mut attempts = self.attempts.iter_mut().enumerate();
            let ready = attempts.find_map(|(index, attempt)| match attempt.poll_answer(context) {
                Poll::Ready(answer) => Some((index, answer)),
                Poll::Pending => None,
            });
            ready.map_or(Poll::Pending, Poll::Ready)
        });
        let (index, answer) = timeout(COMPARISON_DELAY, answer).await.ok()?;
        let source = self.attempts.swap_remove(index).get_source();
        self.choice.handle_end(source);
        match answer? {
            Event::Response(response) => {
                self.counts.answered_pull_count += u64::from(response.is_first);
                self.counts.payload_bytes += response.count_payload_bytes() as u64;
                return Some((source, response));
            }
            Event::Busy { is_first } => {
                self.counts.answered_pull_count += u64::from(is_first);
                self.counts.busy_pull_count += u64::from(is_first);
                (self.driver)
                    .update(|state, now| self.choice.handle_busy(now, source, &mut state.meters));
            }
            Event::Referred(cache) => {
                self.pull.is_referable = false;
                self.choice.handle_referral(source, cache);
            }
            _ => {}
        }
        None
    }

    /// Records that `source` has served the pull, which may show that other sources are slow.
    pub fn record_delivery(&self, source: Source) {
        (self.driver)
            .update(|state, now| self.choice.handle_delivery(now, source, &mut state.meters));
    }

    fn start_attempt(&mut self, source: Source) {
        let pull = Pull {
            node: source.holder,
            source: source.holder.is_none().then_some(CACHE_PEER),
            ..self.pull.clone()
        };
        let route = Route {
            source,
            class: self.class,
            runtime: self.driver.runtime.clone(),
        };
        let request = Request::Pull(pull);
        (self.attempts).push(Exchange::start(&self.driver, route, request));
    }
}
