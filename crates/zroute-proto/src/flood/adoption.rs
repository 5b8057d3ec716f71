//! Items that a region floods on behalf of another, whose hubs have failed.
//!
//! They arrive over a standby link with a prefix. Each node handles such an item as usual, and then passes it on with
//! the prefix toward the hubs, which send it to every other region. The parts of a large transaction go only to the
//! first segments of their origin's relay tree.

use bytes::Bytes;

use super::path::Path;
use super::{Context, Flooder};
use crate::data::transaction::SealedTransaction;
use crate::encoding::get_checksum;
use crate::environment::Environment;
use crate::limits::PART_BYTES;
use crate::link::{Direction, Link, get_flush_timer};
use crate::network::ConnectionId;
use crate::state::{Class, Priority};
use crate::timers::{Timer, millis};
use crate::wire::{ADOPTED_KIND, FIRST_UNKNOWN_KIND, NOTICE_KIND, Notice, PART_KIND, Part};

/// Returns whether standby links carry `item`. Link records stay off them, since an outage causes a burst of those.
pub(super) fn is_for_standby(item: &[u8]) -> bool {
    !Notice::is_record(item)
}

pub(super) fn add_adoption_prefix(item: &[u8]) -> Bytes {
    [&[ADOPTED_KIND], item].concat().into()
}

/// Returns the entry of the seen items that says that a withheld part is to be adopted.
fn get_request_id(part: &[u8]) -> u64 {
    get_checksum(part).rotate_left(32)
}

impl Flooder {
    /// Adopts a part that was withheld when it arrived with the prefix.
    pub(super) fn adopt_withheld_part(&mut self, cx: &mut Context<'_>, part: &Bytes, source: Option<ConnectionId>) {
        if let Some(source) = source.filter(|_| self.seen.contains(get_request_id(part))) {
            self.adopt_item(cx, part, Class::Bulk, source);
        }
    }

    /// Sends an item that this node has handled on its way to the other regions, once and only if it was valid.
    pub(crate) fn adopt_item(&mut self, cx: &mut Context<'_>, item: &Bytes, class: Class, source: ConnectionId) {
        let (now, adoption_id) = (cx.env.now, !get_checksum(item));
        let is_part = class == Class::Bulk && item.first() == Some(&PART_KIND);
        if !self.seen.contains(get_checksum(item)) {
            // A part from its owner is withheld until the whole transaction is valid.
            if is_part {
                self.seen.insert(now, &get_request_id(item).to_le_bytes());
            }
            return;
        }
        if (item.len() > PART_BYTES && !is_part) || self.seen.contains(adoption_id) {
            return;
        }
        self.seen.insert(now, &adoption_id.to_le_bytes());
        let mut path = Path::new(cx, Class::Live, None, Some(source));
        path.is_regional = true;
        let priority = if is_part {
            let Ok(part) = Part::decode(item) else { return };
            let Some(origin) = cx.topology.get_index(part.header.owner) else { return };
            path.replace_origin_hubs(cx, origin);
            Priority::Ordinary(part.header.owner)
        } else {
            match SealedTransaction::decode(item.clone()).map(SealedTransaction::validate) {
                Ok(Ok(transaction)) => Priority::from_transaction(&transaction),
                Err(_) if matches!(item.first(), Some(&(NOTICE_KIND | FIRST_UNKNOWN_KIND..))) => Priority::Notice,
                _ => return,
            }
        };
        let prefixed = add_adoption_prefix(item);
        for (direction, item) in [(Direction::Up, &prefixed), (Direction::Across, item)] {
            let is_target =
                |connection, link: &Link| link.get_direction() == Some(direction) && path.is_primary(connection, link);
            if class == Class::Bulk {
                for (connection, _) in cx.links.iter().filter(|(connection, link)| is_target(*connection, link)) {
                    self.queue_detoured_item(cx.env, connection, item);
                }
                continue;
            }
            let schedule = |_, _| cx.env.timers.schedule_throttled(get_flush_timer(direction), millis(5));
            cx.links.queue_item(item, priority, is_target, schedule);
        }
        if class == Class::Live {
            cx.links.queue_for_providers(cx.env, priority, || prefixed.clone());
        }
    }

    /// Queues a bulk item that takes a detour. What does not fit is left to sync.
    pub(super) fn queue_detoured_item(&mut self, env: &mut Environment, connection: ConnectionId, item: &Bytes) {
        if self.bulk_queues.get_mut(&connection).is_some_and(|bulk_queue| bulk_queue.push(None, item, 0)) {
            env.timers.schedule(Timer::Bulk, env.now);
        }
    }
}
