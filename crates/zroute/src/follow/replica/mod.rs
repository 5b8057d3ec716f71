//! A follower's table as a state machine without a socket or a clock. Times are on [`zroute_table::read_boot_clock`].
//!
//! An owner is either current, and gets each of its upstream's changes, or *pending*, and gets none until a fetch has
//! succeeded. A new connection makes all owners pending. A fetch succeeds only if it undoes nothing.

#[cfg(test)]
mod tests;
mod upstream_choice;
mod verification;

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use zroute_proto::{DotSet, NodeId};
use zroute_table::{CapacityError, OwnerVisibility, Reader, STALE_TIMEOUT, Writer};

use self::verification::Verification;
use super::fetched_rows::{FetchedRows, iter_stored_statuses};
use super::fleet::{encode_table_state, store_fingerprints};
use super::owner_rows::OwnerRows;
use super::wire::{Extension, Head, Hello, Message, OwnerFlags, Request, RowUpdate, group_known_rows, validate_name};

/// A pending owner keeps its routes, and holds back the table's renewal, until its rows have this age.
const MASK_TIMEOUT: Duration = Duration::from_secs(4);
/// An agent that routes an owner has all of its stops of this age, unless the fleet has lost them: it masks an owner
/// whose stop is [`STALE_TIMEOUT`] late, and its table is fresh for as long again.
const STOP_TIMEOUT: Duration = STALE_TIMEOUT.saturating_mul(2);
const REFETCH_INTERVAL: Duration = Duration::from_secs(1);

struct Owner {
    rows: OwnerRows,
    /// No change that the rows reflect was made after this time.
    update_time: Duration,
    /// Those of the upstream's last head.
    flags: OwnerFlags,
    /// See [`verification`].
    is_verified: bool,
    /// Why the table has only a part of the last update.
    space_error: Option<CapacityError>,
}

struct PendingOwner {
    /// The table's renewal time when the owner was last current.
    valid_time: Duration,
    fetch: Fetch,
}

enum Fetch {
    /// The upstream has not listed the owner since this time.
    Absent(Duration),
    /// No request is due before `retry_time`, or while `head` is behind the stored rows.
    Waiting { head: Head, retry_time: Duration },
    /// The pages so far, and the time of the first request.
    Requested(Box<FetchedRows>, Duration),
}

impl PendingOwner {
    fn may_lack_routes(&self) -> bool {
        match &self.fetch {
            Fetch::Absent(_) => false,
            Fetch::Waiting { head, .. } => head.flags.visibility != OwnerVisibility::Hidden,
            Fetch::Requested(..) => true,
        }
    }
}

pub(crate) struct Replica {
    table: Writer,
    cluster: String,
    owners: HashMap<NodeId, Owner>,
    pending: HashMap<NodeId, PendingOwner>,
    /// Owners that were fetched during a gap. The table cannot list the apps that had lost a route in it.
    unlisted_gaps: HashSet<NodeId>,
    are_upstream_rows_missing: bool,
    renewal_time: Duration,
    verification: Verification,
    /// The time of the last pong that came before it had expired, or else the start.
    fresh_time: Duration,
    /// The last `fresh_time` of a connection that had completed its first fetches.
    caught_up_time: Duration,
    hello_time: Duration,
    requests: Vec<Request>,
    is_published: bool,
    change_count: u64,
}

impl Replica {
    /// Continues in the table that a follower of `cluster` has left at `path`, and otherwise creates one.
    pub(crate) fn open(path: &Path, cluster: &str, now: Duration) -> anyhow::Result<Self> {
        match Writer::reopen(path) {
            Ok(table) if table.get_table_state() == encode_table_state(cluster) => {
                return Self::new(table, cluster, now);
            }
            Ok(_) => tracing::info!("starting without the previous table, which is an agent's or of another cluster"),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!(%error, "starting without the previous table");
            }
            Err(error) => return Err(error.into()),
        }
        Self::new(Writer::create(path)?, cluster, now)
    }

    fn new(mut table: Writer, cluster: &str, now: Duration) -> anyhow::Result<Self> {
        if !table.create_reader()?.is_fresh() {
            // A table on a disk would turn fresh when the uptime reaches that of its last renewal.
            table.expire_freshness();
        }
        table.set_table_state(&encode_table_state(cluster))?;
        let owners = table.iter_owners().map(|owner| {
            let rows = OwnerRows::load(&table, owner.index)?;
            let is_verified = table.get_owner_visibility(owner.index) != OwnerVisibility::Hidden;
            Ok((NodeId::from_name(owner.node), Owner { update_time: now, is_verified, ..Owner::new(rows) }))
        });
        let owners: HashMap<_, _> = owners.collect::<anyhow::Result<_>>()?;
        Ok(Self {
            is_published: !owners.is_empty(),
            table,
            cluster: cluster.to_owned(),
            owners,
            pending: HashMap::new(),
            unlisted_gaps: HashSet::new(),
            are_upstream_rows_missing: false,
            renewal_time: Duration::ZERO,
            verification: Verification::new(now),
            fresh_time: now,
            caught_up_time: now,
            hello_time: now,
            requests: Vec::new(),
            change_count: 0,
        })
    }

    pub(crate) fn create_reader(&self) -> std::io::Result<Reader> {
        self.table.create_reader()
    }

    /// Returns whether the table has had all owners once, in this process or an earlier one.
    pub(crate) fn is_published(&self) -> bool {
        self.is_published
    }

    pub(super) fn get_table(&self) -> &Writer {
        &self.table
    }

    pub(super) fn get_change_count(&self) -> u64 {
        self.change_count
    }

    /// Begins a connection whose `hello` has passed [`Self::check_hello`].
    pub(super) fn handle_hello(&mut self, now: Duration, hello: Hello) -> anyhow::Result<()> {
        self.requests.clear();
        self.hello_time = now;
        self.restart_verification(hello.extension.is_some());
        self.table.set_rows_missing(true);
        self.are_upstream_rows_missing = hello.are_rows_missing;
        self.set_region_order(&hello.regions)?;
        let listed_ids: HashSet<_> = hello.heads.iter().map(Head::get_id).collect();
        let absent_ids = Vec::from_iter(self.owners.keys().copied().filter(|id| !listed_ids.contains(id)));
        absent_ids.into_iter().for_each(|id| self.mark_absent(now, id));
        for head in hello.heads {
            self.register_owner(&head)?;
            self.defer_owner(head, now);
        }
        self.request_verification(now);
        self.request_fetches(now);
        Ok(())
    }

    /// After an error the connection must end. The table is then valid, and only lacks changes.
    pub(super) fn handle_message(&mut self, now: Duration, message: Message<'_>) -> anyhow::Result<()> {
        match message {
            Message::RowsMissing(are_missing) => self.are_upstream_rows_missing = are_missing,
            Message::Regions(regions) => self.set_region_order(&regions)?,
            Message::Changes { head, rows } => self.handle_changes(now, head, Some(rows))?,
            Message::OmittedChanges(head) => self.handle_changes(now, head, None)?,
            Message::Absent(id) => self.handle_removal(now, id),
            Message::Page { owner, rows } => self.handle_page(owner, rows)?,
            Message::LastPage { head, rows, row_dots } => self.handle_last_page(now, head, rows, &row_dots)?,
            Message::Pong(time, extension) => self.handle_pong(now, time.min(now), extension)?,
            Message::VerifiedOwners(ids) => ids.into_iter().for_each(|id| self.verify_owner(id)),
            Message::Keepalive => {}
        }
        self.table.set_rows_missing(
            self.are_upstream_rows_missing
                || !self.unlisted_gaps.is_empty()
                || self.has_unverified_rows()
                || self.pending.values().any(PendingOwner::may_lack_routes),
        );
        Ok(())
    }

    pub(super) fn take_requests(&mut self) -> Vec<Request> {
        std::mem::take(&mut self.requests)
    }

    fn set_region_order(&mut self, names: &[String]) -> anyhow::Result<()> {
        let unlisted = self.table.iter_regions().filter(|(_, name)| !names.iter().any(|listed| listed == name));
        Vec::from_iter(unlisted.map(|(index, _)| index))
            .into_iter()
            .for_each(|index| _ = self.table.remove_region(index));
        let order = names.iter().map(|name| validate_name(name).and_then(|()| Ok(self.table.add_region(name)?)));
        let order: Vec<_> = order.collect::<anyhow::Result<_>>()?;
        self.table.set_region_order(&order);
        Ok(())
    }

    /// Adds the owner as pending if it is new.
    fn register_owner(&mut self, head: &Head) -> anyhow::Result<&Owner> {
        head.validate()?;
        let id = head.get_id();
        if !self.owners.contains_key(&id) {
            let region = self.table.add_region(&head.region)?;
            let index = self.table.add_owner(&head.node, region)?;
            let rows = OwnerRows::load(&self.table, index)?;
            self.owners.insert(id, Owner::new(rows));
            self.set_fetch(id, Fetch::Absent(Duration::ZERO));
        }
        self.set_upstream_flags(id, head.flags);
        Ok(&self.owners[&id])
    }

    fn set_fetch(&mut self, id: NodeId, fetch: Fetch) {
        let valid_time = self.pending.get(&id).map_or(self.renewal_time, |pending| pending.valid_time);
        self.pending.insert(id, PendingOwner { valid_time, fetch });
    }

    fn defer_owner(&mut self, head: Head, retry_time: Duration) {
        let id = head.get_id();
        self.owners[&id].rows.restrict_flags(&mut self.table, head.flags.visibility, head.flags.is_confirmed);
        self.set_fetch(id, Fetch::Waiting { head, retry_time });
    }

    /// The versions stay for [`STOP_TIMEOUT`], since the upstream may only be late to learn of the owner.
    fn mark_absent(&mut self, now: Duration, id: NodeId) {
        let Some(owner) = self.owners.get_mut(&id) else { return };
        owner.rows.restrict_flags(&mut self.table, OwnerVisibility::Hidden, false);
        owner.space_error = None;
        self.set_upstream_flags(id, OwnerFlags::ABSENT);
        self.unlisted_gaps.remove(&id);
        self.set_fetch(id, Fetch::Absent(now));
    }

    /// The upstream has known the owner, so it is not late: the owner's hosts and its gap end at once.
    fn handle_removal(&mut self, now: Duration, id: NodeId) {
        self.mark_absent(now, id);
        let Some(owner) = self.owners.get(&id) else { return };
        self.table.mute_owner_hosts(owner.rows.index);
        self.table.set_owner_gap(owner.rows.index, false);
        self.table.release_closed_gaps();
    }

    fn handle_changes(&mut self, now: Duration, head: Head, rows: Option<&[u8]>) -> anyhow::Result<()> {
        let (id, is_covered) = (head.get_id(), self.register_owner(&head)?.rows.is_covered_by(&head));
        let retry_time = match (self.pending.get_mut(&id).map(|pending| &mut pending.fetch), rows) {
            (None, Some(rows)) if is_covered => {
                let updates = RowUpdate::decode_all(rows)?;
                self.change_count += updates.len() as u64;
                if !head.flags.has_gap {
                    self.unlisted_gaps.remove(&id);
                }
                return self.update_owner(now, head, |rows, table, head| rows.apply_updates(table, head, &updates));
            }
            (Some(Fetch::Requested(fetched, _)), _) => {
                fetched.add_changes(head.versions, rows);
                self.owners[&id].rows.restrict_flags(&mut self.table, head.flags.visibility, head.flags.is_confirmed);
                return Ok(());
            }
            (Some(Fetch::Waiting { retry_time, .. }), _) => *retry_time,
            _ => now,
        };
        self.defer_owner(head, retry_time);
        self.request_fetch(now, id);
        Ok(())
    }

    /// Leaves the owner current, or else pending if `update` lacks space.
    fn update_owner(
        &mut self,
        now: Duration,
        mut head: Head,
        update: impl FnOnce(&mut OwnerRows, &mut Writer, &Head) -> Result<(), CapacityError>,
    ) -> anyhow::Result<()> {
        let id = head.get_id();
        let owner = self.owners.get_mut(&id).expect("the owner is registered");
        owner.update_time = now;
        let region = self.table.add_region(&head.region)?;
        if self.table.get_owner_region(owner.rows.index) != region {
            self.table.set_owner_region(owner.rows.index, region)?;
        }
        head.flags = owner.get_shown_flags();
        owner.space_error = update(&mut owner.rows, &mut self.table, &head).err();
        if owner.space_error.is_none() {
            self.pending.remove(&id);
        } else {
            let fetch =
                Fetch::Waiting { head: Head { flags: owner.flags, ..head }, retry_time: now + REFETCH_INTERVAL };
            self.pending.insert(id, PendingOwner { valid_time: Duration::ZERO, fetch });
        }
        Ok(())
    }

    fn has_requested_fetch(&self) -> bool {
        self.pending.values().any(|pending| matches!(pending.fetch, Fetch::Requested(..)))
    }

    fn request_fetches(&mut self, now: Duration) {
        Vec::from_iter(self.pending.keys().copied()).into_iter().for_each(|id| self.request_fetch(now, id));
    }

    fn request_fetch(&mut self, now: Duration, id: NodeId) {
        let owner = &self.owners[&id];
        if let Fetch::Waiting { head, retry_time } = &self.pending[&id].fetch
            && *retry_time <= now
            && (owner.rows.is_covered_by(head) || owner.has_no_stop_beyond(head, now))
        {
            let known_rows = group_known_rows(iter_stored_statuses(&self.table, owner.rows.index));
            self.requests.push(Request::Fetch(id, known_rows));
            self.set_fetch(id, Fetch::Requested(FetchedRows::new(head.versions.clone()).into(), now));
        }
    }

    fn handle_page(&mut self, id: NodeId, rows: &[u8]) -> anyhow::Result<()> {
        if let Some(PendingOwner { fetch: Fetch::Requested(fetched, _), .. }) = self.pending.get_mut(&id) {
            self.requests.push(Request::Fetch(id, fetched.add_page(&self.table, self.owners[&id].rows.index, rows)?));
        }
        Ok(())
    }

    fn handle_last_page(&mut self, now: Duration, head: Head, rows: &[u8], row_dots: &DotSet) -> anyhow::Result<()> {
        let id = head.get_id();
        let Some(PendingOwner { fetch: Fetch::Requested(fetched, request_time), .. }) = self.pending.get_mut(&id)
        else {
            return Ok(());
        };
        if let Some(known_rows) = fetched.add_last_page(&self.table, self.owners[&id].rows.index, rows, row_dots)? {
            self.requests.push(Request::Fetch(id, known_rows));
            return Ok(());
        }
        let (fetched, request_time) =
            (std::mem::replace(&mut **fetched, FetchedRows::new(DotSet::default())), *request_time);
        let fetched = fetched.decode_rows(rows)?;
        self.register_owner(&head)?;
        let owner = &self.owners[&id];
        let undoes_nothing = owner.rows.is_covered_by(&head) && !owner.rows.is_any_revived_by(&self.table, &fetched);
        if !undoes_nothing && !owner.has_no_stop_beyond(&head, request_time) {
            self.defer_owner(head, now + REFETCH_INTERVAL);
            return Ok(());
        }
        self.unlisted_gaps.remove(&id);
        self.unlisted_gaps.extend(head.flags.has_gap.then_some(id));
        self.update_owner(now, head, |rows, table, head| rows.replace_rows(table, head, fetched, row_dots))
    }

    fn handle_pong(
        &mut self,
        now: Duration,
        mut valid_time: Duration,
        extension: Option<Extension>,
    ) -> anyhow::Result<()> {
        if let Some(Extension { key_fingerprints }) = extension {
            key_fingerprints.iter().try_for_each(|fingerprint| validate_name(fingerprint))?;
            store_fingerprints(&mut self.table, &key_fingerprints);
        }
        if now < valid_time + STALE_TIMEOUT {
            self.fresh_time = self.fresh_time.max(valid_time);
            if self.caught_up_time > self.hello_time || !self.has_requested_fetch() {
                self.caught_up_time = self.fresh_time;
            }
        }
        let is_expired =
            |pending: &PendingOwner| matches!(pending.fetch, Fetch::Absent(time) if time + STOP_TIMEOUT <= now);
        for (id, _) in self.pending.extract_if(|_, pending| is_expired(pending)) {
            self.table.remove_owner(self.owners.remove(&id).expect("a pending owner is registered").rows.index);
            self.table.release_closed_gaps();
        }
        for (id, pending) in &self.pending {
            if pending.valid_time + MASK_TIMEOUT <= now {
                self.owners[id].rows.restrict_flags(&mut self.table, OwnerVisibility::LastKnown, true);
            } else {
                valid_time = valid_time.min(pending.valid_time);
            }
        }
        // It moves back when the upstream learns that it lacks a stop.
        self.renewal_time = valid_time;
        self.table.renew_freshness_from(self.renewal_time);
        self.request_verification(now);
        if !self.is_published
            && !self.has_requested_fetch()
            && (!self.has_unverified_rows() || self.hello_time + MASK_TIMEOUT <= now)
        {
            self.table.publish().context("cannot publish the table")?;
            self.is_published = true;
        }
        self.request_fetches(now);
        Ok(())
    }

    /// Does one step of the table's deferred work. Returns whether more remains.
    pub(super) fn run_maintenance(&mut self) -> bool {
        self.table.run_maintenance()
    }

    /// Recreates the table's file if it was deleted.
    pub(super) fn restore_table_path(&mut self) -> std::io::Result<bool> {
        self.table.restore_path()
    }

    /// Runs a step of `shrinking` if one is due, and returns the time until the next.
    pub(super) fn shrink_table(&mut self, now: Duration, shrinking: &mut crate::agent::TableShrinking) -> Duration {
        shrinking.advance(now, &mut self.table).saturating_sub(now)
    }

    /// Returns an owner that is masked because its rows do not fit, and the table's error.
    pub(super) fn find_space_error(&self) -> Option<(&str, &CapacityError)> {
        let owners = self.pending.keys().map(|id| &self.owners[id]);
        let errors =
            owners.filter_map(|owner| Some((self.table.get_owner_name(owner.rows.index), owner.space_error.as_ref()?)));
        errors.min_by_key(|(node, _)| *node)
    }
}

impl Owner {
    fn new(rows: OwnerRows) -> Self {
        Self { rows, update_time: Duration::ZERO, flags: OwnerFlags::ABSENT, is_verified: false, space_error: None }
    }

    /// Returns whether an upstream that has `head` at `time` has every stop of the rows that the fleet still has.
    fn has_no_stop_beyond(&self, head: &Head, time: Duration) -> bool {
        head.flags.visibility == OwnerVisibility::Routable && self.update_time + STOP_TIMEOUT <= time
    }
}
