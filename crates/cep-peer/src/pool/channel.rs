//! The use of one source by one reader.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use cep_core::source_choice::Source;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::driver::Driver;
use super::request::{Event, Handler, Request, Route, TrafficClass};

/// Sends requests along one route. Dropping it cancels those that are unanswered.
///
/// No method calls a handler, so the caller may hold a lock that its handler takes.
pub struct Channel {
    driver: Arc<Driver>,
    route: Route,
    /// `None` only while the channel is dropped.
    handler: Option<Arc<dyn Handler>>,
    closes_connections: bool,
}

impl Channel {
    /// The channel must be the only lasting owner of `handler`.
    pub(super) fn new(driver: Arc<Driver>, route: Route, handler: Arc<dyn Handler>) -> Self {
        if route.class == TrafficClass::Bulk {
            driver.update(|state, _| state.add_reader(&route));
        }
        Self {
            driver,
            route,
            handler: Some(handler),
            closes_connections: false,
        }
    }

    pub fn get_route(&self) -> &Route {
        &self.route
    }

    pub fn send(&self, mut request: Request) {
        if let Request::Pull(pull) = &mut request {
            pull.site = self.driver.site;
        }
        if let Some(recipient) = self.handler.as_ref().map(Arc::downgrade) {
            self.driver.update(|state, now| {
                state.add_request(now, &self.route, recipient, request);
                self.driver.start_checks(state);
            });
        }
    }

    /// Returns whether any request is unanswered.
    pub fn has_requests(&self) -> bool {
        (self.handler.as_ref()).is_some_and(|handler| Arc::weak_count(handler) > 0)
    }

    /// Asks for an [`Event::ProbeReply`] on a connection that owes this channel an answer.
    pub fn send_probe(&self) {
        if let Some(recipient) = self.handler.as_ref().map(Arc::downgrade) {
            (self.driver).update(|state, _| state.add_probe(self.route.source, recipient));
        }
    }

    /// Asks the source to answer pull `id` without data.
    pub fn cancel_pull(&self, id: u64) {
        if let Some(recipient) = self.handler.as_ref().map(Arc::downgrade) {
            (self.driver).update(|state, _| state.cancel_pull(self.route.source, &recipient, id));
        }
    }

    /// Like dropping it, but also closes its connections unless another reader uses them.
    pub fn disconnect(mut self) {
        self.closes_connections = true;
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        let has_requests = self.has_requests();
        self.handler = None;
        if has_requests || self.route.class == TrafficClass::Bulk {
            self.driver.update(|state, now| {
                state.remove_reader(now, &self.route, has_requests, self.closes_connections);
            });
        }
    }
}

/// One request that awaits its answer. Dropping it cancels the request.
pub(super) struct Exchange {
    channel: Channel,
    answer: oneshot::Receiver<Event>,
}

struct AnswerSender(Mutex<Option<oneshot::Sender<Event>>>);

impl Handler for AnswerSender {
    fn handle_event(self: Arc<Self>, event: Event) {
        if !matches!(
            event,
            Event::Connected | Event::Activity | Event::Deferred(_)
        ) && let Some(sender) = self.0.lock().take()
        {
            // The exchange may have just been dropped.
            let _ = sender.send(event);
        }
    }
}

impl Exchange {
    pub fn start(driver: &Arc<Driver>, route: Route, request: Request) -> Self {
        let (sender, answer) = oneshot::channel();
        let handler = Arc::new(AnswerSender(Mutex::new(Some(sender))));
        let channel = Channel::new(driver.clone(), route, handler);
        channel.send(request);
        Self { channel, answer }
    }

    pub fn get_source(&self) -> Source {
        self.channel.route.source
    }

    /// Polls for the event that ends the request.
    pub fn poll_answer(&mut self, context: &mut Context<'_>) -> Poll<Option<Event>> {
        Pin::new(&mut self.answer).poll(context).map(Result::ok)
    }

    pub async fn wait_for_answer(&mut self) -> Option<Event> {
        poll_fn(|context| self.poll_answer(context)).await
    }
}
