//! Runs a pool against a scripted source on loopback.

use std::time::Duration;

use bytes::Bytes;
use cep_core::monitor::{ACKNOWLEDGEMENT_TIMEOUT, CHECK_INTERVAL};
use cep_layout::{
    FileRecord, NodeId, RequestLayout, SegmentRecord, Selection, SelectionItem, VersionInfo,
};
use cep_messages::pull::{
    BlockHeader, BlockOutcome, FromSource, MAX_PENDING_PULL_COUNT, MAX_PULL_LEAF_COUNT, ProbeReply,
    ToSource,
};
use cep_proof::Anchors;
use cep_store::worker::WorkerStore;
use cep_transport::credentials::{Authority, DEFAULT_VALIDITY};
use cep_transport::{Connection, Endpoint, Role, answer_ping};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::*;
use crate::pull::Receiver;

const NODE: NodeId = NodeId(7);
/// Below the timeout of unused connections.
const TEST_TIMEOUT: Duration = Duration::from_secs(40);

struct Fixture {
    pool: Pool,
    listener: TcpListener,
    endpoint: Endpoint,
    config: Config,
    authority: Authority,
    /// It accepts nothing.
    _scheduler: TcpListener,
}

struct Forwarder(mpsc::UnboundedSender<Event>);

impl Handler for Forwarder {
    fn handle_event(self: Arc<Self>, event: Event) {
        if !matches!(event, Event::Connected | Event::Activity) {
            let _ = self.0.send(event);
        }
    }
}

struct Reader {
    channel: Channel,
    events: mpsc::UnboundedReceiver<Event>,
}

impl Reader {
    /// Sends pull 1 for a leaf of `segment`.
    fn send_pull(&self, segment: u32) {
        self.send_large_pull(segment, 1);
    }

    fn send_large_pull(&self, segment: u32, leaf_count: u64) {
        let block = BlockRequest {
            segment,
            leaves: (0..leaf_count).into(),
            anchors: Anchors::root(),
        };
        let pull = Pull {
            id: 1,
            ..Pull::new(VersionId(1), vec![block])
        };
        self.channel.send(Request::Pull(pull));
    }

    async fn expect_response(&mut self, segment: u32) {
        let Some(Event::Response(response)) = self.events.recv().await else {
            panic!("expected a response for segment {segment}");
        };
        let payloads = Vec::from_iter(response.blocks.iter().map(|block| &block.payload[..]));
        assert_eq!((response.id, payloads), (1, vec![&[segment as u8][..]]));
    }
}

impl Fixture {
    async fn new() -> Self {
        let bind = || TcpListener::bind("127.0.0.1:0");
        let (scheduler, listener) = (bind().await.unwrap(), bind().await.unwrap());
        let address = format!("a={}", scheduler.local_addr().unwrap());
        let authority = Authority::generate(&[address.parse().unwrap()]).unwrap();
        let config = authority.issue(Role::Node, "a", DEFAULT_VALIDITY).unwrap();
        Self {
            pool: Pool::get_shared(&config, &SchedulerClient::new(&config).unwrap()),
            listener,
            endpoint: Endpoint::new(&config).unwrap(),
            config,
            authority,
            _scheduler: scheduler,
        }
    }

    fn create_reader(&self, class: TrafficClass) -> Reader {
        let (address, holder) = (self.listener.local_addr().unwrap(), Some(NODE));
        let route = Route {
            source: Source { address, holder },
            class,
            runtime: Handle::current(),
        };
        let (sender, events) = mpsc::unbounded_channel();
        let channel = self.pool.open_channel(route, Forwarder(sender));
        Reader { channel, events }
    }

    async fn accept(&self) -> Connection {
        let accept = timeout(TEST_TIMEOUT, self.listener.accept());
        let (socket, _) = accept.await.expect("no connection").unwrap();
        self.endpoint.accept(socket, 1 << 20).await.unwrap()
    }

    fn is_failing(&self) -> bool {
        (self.pool).update_monitor(|monitor, _| monitor.is_failing(NODE))
    }
}

/// Returns the next request other than a probe.
async fn read_request(connection: &mut Connection) -> Option<ToSource> {
    let read = async {
        loop {
            match connection.reader.read().await {
                Ok(ToSource::Probe) => {}
                result => return result.ok(),
            }
        }
    };
    timeout(TEST_TIMEOUT, read).await.expect("no request")
}

async fn read_pull(connection: &mut Connection) -> Pull {
    match read_request(connection).await {
        Some(ToSource::Pull(pull)) => pull,
        request => panic!("expected a pull, got {request:?}"),
    }
}

/// Answers each block with one byte, which is the ID of its segment.
async fn answer_pull(connection: &mut Connection, pull: &Pull) {
    let header = BlockHeader {
        outcome: BlockOutcome::Complete,
        payload_bytes: 1,
    };
    let message = FromSource::Blocks {
        id: pull.id,
        blocks: vec![header; pull.blocks.len()],
        wait_us: 0,
    };
    let payload = Bytes::from_iter(pull.blocks.iter().map(|block| block.segment as u8));
    (connection.writer.queue_with_payload(&message, payload)).unwrap();
    connection.writer.flush().await.unwrap();
}

async fn serve_pull(connection: &mut Connection) {
    let pull = read_pull(connection).await;
    answer_pull(connection, &pull).await;
}

#[tokio::test]
async fn readers_share_a_connection_and_one_that_leaves_cancels_only_its_own_pull() {
    let fixture = Fixture::new().await;
    let [first, mut second, mut third] =
        [(); 3].map(|()| fixture.create_reader(TrafficClass::Bulk));
    (1..)
        .zip([&first, &second, &third])
        .for_each(|(segment, reader)| reader.send_pull(segment));
    let mut connection = fixture.accept().await;
    let mut pulls = Vec::new();
    for _ in 0..3 {
        pulls.push(read_pull(&mut connection).await);
    }

    first.channel.disconnect();

    let id = pulls[0].id;
    assert_eq!(
        read_request(&mut connection).await,
        Some(ToSource::Cancel { id })
    );
    for index in [0, 2, 1] {
        answer_pull(&mut connection, &pulls[index]).await;
    }
    third.expect_response(3).await;
    second.expect_response(2).await;
    second.channel.disconnect();
    third.channel.disconnect();
    assert_eq!(read_request(&mut connection).await, None);
    assert!(!fixture.is_failing());
}

#[tokio::test]
async fn direct_pulls_are_merged_and_do_not_wait_behind_bulk_pulls() {
    let fixture = Fixture::new().await;
    let bulk = fixture.create_reader(TrafficClass::Bulk);
    bulk.send_pull(9);
    let _unanswered = fixture.accept().await;
    let mut readers = [(); 2].map(|()| fixture.create_reader(TrafficClass::Direct));
    (1..)
        .zip(&readers)
        .for_each(|(segment, reader)| reader.send_pull(segment));

    serve_pull(&mut fixture.accept().await).await;

    for (segment, reader) in (1..).zip(&mut readers) {
        reader.expect_response(segment).await;
    }
}

#[tokio::test]
async fn direct_pull_takes_an_idle_bulk_connection() {
    let fixture = Fixture::new().await;
    let mut bulk = fixture.create_reader(TrafficClass::Bulk);
    bulk.send_pull(1);
    let mut connection = fixture.accept().await;
    serve_pull(&mut connection).await;
    bulk.expect_response(1).await;

    let mut direct = fixture.create_reader(TrafficClass::Direct);
    direct.send_pull(2);

    serve_pull(&mut connection).await;
    direct.expect_response(2).await;
}

#[tokio::test]
async fn unanswered_pulls_of_other_readers_do_not_hold_up_a_pull() {
    let fixture = Fixture::new().await;
    let [waiting, mut other] = [(); 2].map(|()| fixture.create_reader(TrafficClass::Bulk));
    (0..MAX_PENDING_PULL_COUNT / 2).for_each(|_| waiting.send_pull(1));
    let _full = fixture.accept().await;

    other.send_pull(2);

    serve_pull(&mut fixture.accept().await).await;
    other.expect_response(2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn busy_readers_spread_over_one_connection_per_thread() {
    let fixture = Fixture::new().await;
    let (readers, mut connections) = (
        [(); 3].map(|()| fixture.create_reader(TrafficClass::Bulk)),
        Vec::new(),
    );
    for (segment, reader) in (0..).zip(&readers) {
        reader.send_large_pull(segment, 4096);
        if segment < 2 {
            connections.push(fixture.accept().await);
        }
        let pull = read_pull(&mut connections[segment as usize % 2]).await;
        assert_eq!(pull.blocks[0].segment, segment);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn one_fast_reader_gets_one_connection_per_thread() {
    let fixture = Fixture::new().await;
    let (reader, mut connections) = (fixture.create_reader(TrafficClass::Bulk), Vec::new());
    for segment in 0..4 {
        reader.send_large_pull(segment, MAX_PULL_LEAF_COUNT);
        if segment < 3 {
            connections.push(fixture.accept().await);
        }
        let pull = read_pull(&mut connections[segment as usize % 3]).await;
        assert_eq!(pull.blocks[0].segment, segment);
    }
}

#[tokio::test]
async fn pull_is_repeated_once_if_its_idle_connection_was_closed() {
    let fixture = Fixture::new().await;
    let mut reader = fixture.create_reader(TrafficClass::Direct);
    reader.send_pull(1);
    let mut connection = fixture.accept().await;
    serve_pull(&mut connection).await;
    reader.expect_response(1).await;

    reader.send_pull(2);
    read_pull(&mut connection).await;
    drop(connection);

    let mut connection = fixture.accept().await;
    assert_eq!(read_pull(&mut connection).await.blocks[0].segment, 2);
    assert!(!fixture.is_failing());
    drop(connection);
    let event = reader.events.recv().await;
    assert!(matches!(event, Some(Event::Failed { is_evicted: false })));
    assert!(fixture.is_failing());
}

#[tokio::test]
async fn eviction_fails_the_pulls_of_its_connection() {
    let fixture = Fixture::new().await;
    let mut reader = fixture.create_reader(TrafficClass::Bulk);
    reader.send_pull(1);
    let mut connection = fixture.accept().await;
    read_pull(&mut connection).await;
    connection.writer.send(&FromSource::Evicted).await.unwrap();
    let event = reader.events.recv().await;
    assert!(matches!(event, Some(Event::Failed { is_evicted: true })));
}

#[tokio::test]
async fn late_reply_of_a_slow_process_is_no_delay_of_the_path() {
    let fixture = Fixture::new().await;
    let address = fixture.listener.local_addr().unwrap();
    let started_at = std::time::Instant::now();
    (fixture.pool).update_monitor(|monitor, now| monitor.request_ping(now, NODE, address));
    let (socket, _) = fixture.listener.accept().await.unwrap();
    // The request follows the connection.
    socket.peek(&mut [0]).await.unwrap();
    let connect_duration = started_at.elapsed();
    sleep(2 * connect_duration + Duration::from_millis(100)).await;
    let create_reply = || ProbeReply {
        node: Some(NODE),
        absence_revision: None,
    };
    answer_ping(socket, create_reply).await.unwrap();

    let (_, delay) = loop {
        match (fixture.pool).update_monitor(|monitor, _| monitor.get_path_delay(NODE)) {
            (Duration::ZERO, _) => sleep(Duration::from_millis(10)).await,
            sample => break sample,
        }
    };
    assert!(delay <= 2 * connect_duration, "delay={delay:?}");
}

#[tokio::test]
async fn stalled_connection_stays_until_another_one_delivers() {
    let fixture = Fixture::new().await;
    let mut reader = fixture.create_reader(TrafficClass::Bulk);
    reader.send_pull(1);
    let mut stalled = fixture.accept().await;
    read_pull(&mut stalled).await;
    assert_eq!(stalled.reader.read().await.ok(), Some(ToSource::Probe));
    sleep(ACKNOWLEDGEMENT_TIMEOUT).await;
    reader.send_pull(2);
    assert_eq!(read_pull(&mut stalled).await.blocks[0].segment, 2);

    let mut tester = fixture.create_reader(TrafficClass::Monitor);
    tester.send_pull(3);
    let mut connection = fixture.accept().await;
    serve_pull(&mut connection).await;
    tester.expect_response(3).await;

    assert_eq!(read_request(&mut stalled).await, None);
    for segment in [1, 2] {
        serve_pull(&mut connection).await;
        reader.expect_response(segment).await;
    }
}

#[tokio::test]
async fn answer_that_does_not_fit_its_pull_fails_the_connection() {
    let create_answers = |id| {
        let (blocks, caches) = (Vec::new(), Vec::new());
        [
            FromSource::Blocks {
                id,
                blocks,
                wait_us: 0,
            },
            FromSource::Deferred { id: id + 1 },
            FromSource::Busy { id },
            FromSource::Referred { id, caches },
            FromSource::WrongNode { id, node: None },
            FromSource::Absences(Default::default()),
        ]
    };
    for index in 0..create_answers(0).len() {
        let fixture = Fixture::new().await;
        let mut reader = fixture.create_reader(TrafficClass::Bulk);
        reader.send_pull(1);
        let mut connection = fixture.accept().await;
        let answers = create_answers(read_pull(&mut connection).await.id);
        connection.writer.send(&answers[index]).await.unwrap();
        let event = reader.events.recv().await;
        assert!(matches!(event, Some(Event::Failed { .. })), "index={index}");
    }
}

#[tokio::test]
async fn pool_is_shared_by_one_credential_and_closes_with_its_last_handle() {
    let fixture = Fixture::new().await;
    let get_pool = |config| Pool::get_shared(config, &SchedulerClient::new(config).unwrap());
    let other = (fixture.authority.issue(Role::Node, "b", DEFAULT_VALIDITY)).unwrap();
    assert!(Arc::ptr_eq(&get_pool(&fixture.config).0, &fixture.pool.0));
    assert!(!Arc::ptr_eq(&get_pool(&other).0, &fixture.pool.0));
    let reader = fixture.create_reader(TrafficClass::Direct);
    reader.send_pull(1);
    let mut connection = fixture.accept().await;
    read_pull(&mut connection).await;

    drop(fixture.pool);

    assert_eq!(read_request(&mut connection).await, None);
}

#[tokio::test]
async fn stopped_receiver_outlasts_its_next_check() {
    let version = VersionInfo {
        lineage: Default::default(),
        id: VersionId(1),
        name: "ocean@v1".parse().unwrap(),
        digest: [0; 32],
        cell_shift: 20,
        file_count: 1,
        byte_count: 1000,
    };
    let segment = SegmentRecord {
        id: 0,
        file: 0,
        extent: (0..1000).into(),
        root: [0; 32],
        first_cell: 0,
        holders: vec![NODE],
    };
    let file = FileRecord {
        id: 0,
        name: "a".into(),
        length: 1000,
    };
    let selection = Selection::new([SelectionItem::new(0, None)]).unwrap();
    let layout = RequestLayout::new(version, selection, vec![file], vec![segment]);
    let (layout, fixture) = (Arc::new(layout.unwrap()), Fixture::new().await);
    let (receiver, _events) = Receiver::new(
        layout.clone(),
        Arc::new(WorkerStore::in_memory(layout).unwrap()),
        fixture.pool.clone(),
        Handle::current(),
        None,
        Default::default(),
        Duration::ZERO,
    );
    sleep(2 * CHECK_INTERVAL).await;
    receiver.update(|_, _| {});

    receiver.stop();
    sleep(2 * CHECK_INTERVAL).await;
    let mut updated_at = Duration::ZERO;
    receiver.update(|_, now| updated_at = now);

    receiver.update(|worker, _| assert!(worker.get_next_check() > updated_at));
}
