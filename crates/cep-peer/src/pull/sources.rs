//! A receiver's use of its sources: sends its pulls through the pool, and handles their events.

use std::sync::Arc;
use std::time::Duration;

use cep_core::source_choice::Source;
use cep_core::worker::PlannedPull;
use cep_messages::cache::is_cache_peer;
use cep_messages::pull::{BlockRequest, Pull};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use super::source_handle::SourceHandle;
use super::{Receiver, ReceiverState};
use crate::pool::{Channel, Event, Handler, Request, Response, Route, TrafficClass};
use crate::source::select_read_ahead;

/// How long a receiver waits for a source's check of a corrupt block before it pulls again.
const CHECK_WAIT: Duration = Duration::from_secs(1);

impl Receiver {
    pub(super) fn send_pull(self: &Arc<Self>, state: &mut ReceiverState, planned: PlannedPull) {
        let source = Source {
            address: planned.address,
            holder: planned.node,
        };
        let SourceHandle {
            channels,
            responses,
        } = state.sources.entry(source.address).or_default();
        // The failure that is being handled ends this pull too.
        if responses.is_closed() {
            return;
        }
        let mut routes = channels.iter().map(Channel::get_route);
        let index = routes.position(|route| route.source == source);
        let index = index.unwrap_or_else(|| {
            let route = Route {
                source,
                class: TrafficClass::Bulk,
                runtime: self.runtime.clone(),
            };
            let handler = SourceHandler {
                receiver: self.clone(),
                source,
                responses: responses.clone(),
            };
            channels.push(self.pool.open_channel(route, handler));
            channels.len() - 1
        });
        channels[index].send(Request::Pull(self.prepare_pull(planned)));
    }

    fn prepare_pull(&self, planned: PlannedPull) -> Pull {
        // A cache passes the read-ahead on to the holder of the leaves that it lacks.
        let may_need_disk = planned.node.is_some() || planned.source.is_some_and(is_cache_peer);
        let last_block = planned.blocks.last().filter(|_| may_need_disk);
        let read_ahead = last_block.map_or(0..0, |block| {
            let selected = self.store.layout().get_selected_extent(block.segment);
            select_read_ahead(selected, &block.leaves)
        });
        let blocks = planned.blocks.into_iter().map(|block| BlockRequest {
            anchors: self.store.select_anchors(block.segment, &block.leaves),
            segment: block.segment,
            leaves: block.leaves,
        });
        Pull {
            id: planned.id,
            node: planned.node,
            source: planned.source,
            rank: planned.rank,
            share: self.share,
            priority: planned.priority,
            read_ahead,
            ..Pull::new(self.version, blocks.collect())
        }
    }
}

struct SourceHandler {
    receiver: Arc<Receiver>,
    source: Source,
    responses: TaskTracker,
}

impl Handler for SourceHandler {
    fn handle_event(self: Arc<Self>, event: Event) {
        let (receiver, address) = (&self.receiver, self.source.address);
        match event {
            Event::Connected => {
                receiver.update(|worker, now| worker.handle_connected(now, address))
            }
            Event::Activity => receiver.update(|worker, now| worker.handle_activity(now, address)),
            Event::Deferred(id) => receiver.update(|worker, now| worker.handle_deferred(now, id)),
            Event::ProbeReply => {
                receiver.update(|worker, now| worker.handle_probe_reply(now, address));
            }
            Event::Response(response) => self.accept_response(response),
            Event::Failed { is_evicted } => {
                if is_evicted {
                    receiver.update(|worker, _| worker.handle_eviction(address));
                }
                self.fail_source(async {});
            }
            Event::Busy { .. } | Event::Referred(_) | Event::Absences(_) => {
                unreachable!("the pool passes on only answers that fit their requests")
            }
        }
    }
}

impl SourceHandler {
    fn accept_response(self: Arc<Self>, response: Response) {
        // The token precedes the check, so whoever closes `responses` later waits for it.
        let token = self.responses.token();
        if self.responses.is_closed() || !self.receiver.accept_response(response.id) {
            return;
        }
        let (receiver, peer) = (self.receiver.clone(), response.peer);
        receiver.start_storing(response.count_payload_bytes(), move || {
            let (receiver, source, _token) = (&self.receiver, self.source, token);
            if let Some(block) = receiver.store_response(source, response) {
                let check =
                    (receiver.pool).report_failed_proof(source, receiver.version, peer, block);
                self.fail_source(async {
                    let _ = timeout(CHECK_WAIT, check).await;
                });
            }
        });
    }

    /// Ends all pulls of the address after `delay`, and after the delivery of each accepted response.
    fn fail_source(&self, delay: impl Future<Output = ()> + Send + 'static) {
        if !self.responses.close() {
            return;
        }
        let (receiver, responses) = (self.receiver.clone(), self.responses.clone());
        let address = self.source.address;
        self.receiver.runtime.spawn(async move {
            responses.wait().await;
            delay.await;
            receiver.update_state(|state, _| {
                // The state machine may have replaced these channels already.
                let current = state.sources.get(&address);
                if current.is_some_and(|source| TaskTracker::ptr_eq(&source.responses, &responses))
                {
                    state.sources.remove(&address);
                    state.worker.handle_source_failure(address);
                }
            });
        });
    }
}
