//! The task that passes the protocol thread's frames to each follower's queue. All queues share one copy.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// A follower with a longer backlog is disconnected.
pub(super) const MAX_QUEUED_BYTES: usize = 32 << 20;
/// What a queued chunk counts as, besides its frames.
const CHUNK_OVERHEAD_BYTES: usize = 256;
/// Each flush costs a system call for each follower, so the next one waits this long for each, up to the maximum.
const FLUSH_INTERVAL_PER_FOLLOWER: Duration = Duration::from_micros(50);
const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(4);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct FollowerId(u64);

pub(super) enum Item {
    /// A new follower and its first frame.
    Join(QueueSender, Vec<u8>),
    Broadcast(Vec<u8>),
    Answer(FollowerId, Vec<u8>, Option<OwnedSemaphorePermit>),
}

/// Frames that count toward a follower's bounds until they are dropped.
pub(crate) struct Chunk {
    pub(crate) frames: Bytes,
    _charge: OwnedSemaphorePermit,
    _answer_permit: Option<OwnedSemaphorePermit>,
}

pub(crate) struct FollowerQueue {
    pub(crate) id: FollowerId,
    pub(crate) chunks: mpsc::UnboundedReceiver<Chunk>,
    /// Completes when the follower must be disconnected, whatever `chunks` still holds.
    pub(crate) end: oneshot::Receiver<()>,
}

pub(super) struct QueueSender {
    id: FollowerId,
    chunks: mpsc::UnboundedSender<Chunk>,
    free_bytes: Arc<Semaphore>,
    /// How many of the unflushed bytes the follower has received with an answer, or does not need.
    skipped_length: usize,
    _end: oneshot::Sender<()>,
}

impl FollowerQueue {
    pub(super) fn new() -> (Self, QueueSender) {
        let (id, (sender, chunks)) = (FollowerId(rand::random()), mpsc::unbounded_channel());
        let ((_end, end), free_bytes) = (oneshot::channel(), Semaphore::new(MAX_QUEUED_BYTES).into());
        (Self { id, chunks, end }, QueueSender { id, chunks: sender, free_bytes, skipped_length: 0, _end })
    }
}

impl QueueSender {
    /// Returns false if the follower has left, or has no room for `frames`.
    fn push_chunk(&self, frames: Bytes, _answer_permit: Option<OwnedSemaphorePermit>) -> bool {
        let byte_count = u32::try_from(frames.len() + CHUNK_OVERHEAD_BYTES).unwrap_or(u32::MAX);
        let Ok(_charge) = self.free_bytes.clone().try_acquire_many_owned(byte_count) else {
            tracing::warn!("disconnecting a follower whose backlog exceeds {MAX_QUEUED_BYTES} bytes");
            return false;
        };
        self.chunks.send(Chunk { frames, _charge, _answer_permit }).is_ok()
    }
}

#[derive(Default)]
struct FanOut {
    followers: HashMap<FollowerId, QueueSender>,
    unflushed: Vec<u8>,
}

impl FanOut {
    fn handle_item(&mut self, item: Item) {
        match item {
            Item::Join(sender, hello) => {
                self.followers.retain(|_, follower| !follower.chunks.is_closed());
                if sender.push_chunk(hello.into(), None) {
                    self.followers.insert(sender.id, QueueSender { skipped_length: self.unflushed.len(), ..sender });
                }
            }
            Item::Broadcast(frames) => self.unflushed.extend(frames),
            Item::Answer(id, frame, permit) => {
                let Some(follower) = self.followers.get_mut(&id) else { return };
                let start = std::mem::replace(&mut follower.skipped_length, self.unflushed.len());
                if !follower.push_chunk([&self.unflushed[start..], &frame].concat().into(), permit) {
                    self.followers.remove(&id);
                }
            }
        }
    }

    fn flush(&mut self) {
        let frames = Bytes::from(std::mem::take(&mut self.unflushed).into_boxed_slice());
        self.followers.retain(|_, follower| {
            let start = std::mem::take(&mut follower.skipped_length);
            start == frames.len() || follower.push_chunk(frames.slice(start..), None)
        });
    }
}

/// Runs until the last follower has left, or `items` ends. It never waits for a follower, which bounds `items`.
pub(super) async fn run_fan_out(mut items: mpsc::UnboundedReceiver<Item>) {
    let (mut fan_out, mut flush_time) = (FanOut::default(), Instant::now());
    loop {
        tokio::select! {
            item = items.recv() => match item {
                Some(item) => fan_out.handle_item(item),
                None => return,
            },
            () = sleep_until(flush_time), if !fan_out.unflushed.is_empty() => {}
        }
        if !fan_out.unflushed.is_empty() && flush_time <= Instant::now() {
            fan_out.flush();
            let interval = FLUSH_INTERVAL_PER_FOLLOWER * fan_out.followers.len() as u32;
            flush_time = Instant::now() + interval.min(MAX_FLUSH_INTERVAL);
        }
        if fan_out.followers.is_empty() && items.is_empty() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn join(fan_out: &mut FanOut) -> FollowerQueue {
        let (queue, sender) = FollowerQueue::new();
        fan_out.handle_item(Item::Join(sender, b"hello ".to_vec()));
        queue
    }

    fn take_text(queue: &mut FollowerQueue) -> Vec<u8> {
        std::iter::from_fn(|| queue.chunks.try_recv().ok()).flat_map(|chunk| chunk.frames).collect()
    }

    #[test]
    fn follower_gets_each_frame_since_its_join_once_and_in_order() {
        let mut fan_out = FanOut::default();
        let mut first = join(&mut fan_out);
        fan_out.handle_item(Item::Broadcast(b"a ".to_vec()));
        let mut second = join(&mut fan_out);
        fan_out.handle_item(Item::Answer(first.id, b"answer ".to_vec(), None));
        fan_out.handle_item(Item::Broadcast(b"b".to_vec()));
        fan_out.flush();
        assert_eq!([take_text(&mut first), take_text(&mut second)], [&b"hello a answer b"[..], b"hello b"]);
    }

    #[test]
    fn follower_that_does_not_read_is_dropped_at_the_bound_and_no_other() {
        let mut fan_out = FanOut::default();
        let (mut slow, mut prompt) = (join(&mut fan_out), join(&mut fan_out));
        for _ in 0..MAX_QUEUED_BYTES >> 20 {
            assert_eq!(slow.end.try_recv(), Err(oneshot::error::TryRecvError::Empty));
            fan_out.handle_item(Item::Broadcast(vec![0; 1 << 20]));
            fan_out.flush();
            while prompt.chunks.try_recv().is_ok() {}
        }
        assert_eq!(slow.end.try_recv(), Err(oneshot::error::TryRecvError::Closed));
        assert_eq!(prompt.end.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    }
}
