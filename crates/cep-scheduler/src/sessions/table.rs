//! The sessions of one connection.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use cep_core::leader::{Input, SessionId};
use cep_messages::dispatch::WorkerReport;
use cep_messages::session::{CallError, MAX_SESSIONS_PER_CONNECTION, Report, SessionKey};
use parking_lot::Mutex;

use super::Sessions;
use super::client::{Client, SessionRoute};

/// The sessions that have asked for an attachment. Dropping it closes them.
pub(super) struct SessionTable<'a> {
    sessions: &'a Sessions,
    routes: HashMap<SessionKey, Arc<SessionRoute>>,
    max_count: usize,
}

impl<'a> SessionTable<'a> {
    pub fn new(sessions: &'a Sessions, limit_factor: usize) -> Self {
        Self {
            sessions,
            routes: HashMap::new(),
            max_count: limit_factor * MAX_SESSIONS_PER_CONNECTION,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }

    /// Returns the session `key`, which is created if it does not exist.
    pub fn open_session(
        &mut self,
        client: &Arc<Client>,
        key: SessionKey,
    ) -> Result<Arc<SessionRoute>, CallError> {
        if self.routes.len() >= self.max_count && !self.routes.contains_key(&key) {
            return Err(CallError::from_session_limit(self.max_count));
        }
        let next_id = &self.sessions.0.next_session_id;
        let create_route = || {
            Arc::new(SessionRoute {
                id: SessionId(next_id.fetch_add(1, Ordering::Relaxed)),
                client: client.clone(),
                key,
                download_slot: Mutex::new(None),
                is_closed: AtomicBool::new(false),
            })
        };
        Ok(self.routes.entry(key).or_insert_with(create_route).clone())
    }

    /// Ignores a report without a session.
    pub fn forward_report(&self, key: SessionKey, report: Report) {
        let (Some(route), leader) = (self.routes.get(&key), &self.sessions.0.leader) else {
            return;
        };
        if let Report::Worker(WorkerReport::Download(download)) = &report
            && let Some(slot) = &*route.download_slot.lock()
        {
            return slot.record_download(leader.read_clock(), download);
        }
        leader.send(route.id, Input::Report(report));
    }

    pub fn expire_leases(&self) {
        for route in self.routes.values() {
            self.sessions.0.leader.send(route.id, Input::LeaseExpiry);
        }
    }

    pub fn close_session(&mut self, key: SessionKey) {
        if let Some(route) = self.routes.remove(&key) {
            self.close_route(&route);
        }
    }

    fn close_route(&self, route: &SessionRoute) {
        route.is_closed.store(true, Ordering::SeqCst);
        self.sessions.0.leader.send(route.id, Input::Close);
    }
}

impl Drop for SessionTable<'_> {
    fn drop(&mut self) {
        for route in self.routes.values() {
            self.close_route(route);
        }
    }
}
