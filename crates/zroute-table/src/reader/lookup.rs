//! Listing an app's instances: region by region, and within a region first one from each node.

use std::ops::Range;

use super::{
    InstanceBuffer,
    buffer::{Answer, AnswerOwner, Item},
    random::{mix_bits, reduce_to_range},
    snapshot::{Certainty, RegionSubtree, Snapshot},
};
use crate::{
    error::{InvalidRead, ReadResult},
    label::{Label, fold_case},
    layout::{
        directory::TrieKind,
        hash_label,
        trie::{Branch, Entry, FIRST_ID_LEVEL, Kind, LEVEL_COUNT, MIXED_OWNERS, Subtree, load_list},
    },
};

/// Which regions a lookup covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scope<'a> {
    /// Every region, nearest first.
    #[default]
    All,
    /// The nearest region that has a routable instance.
    Nearest,
    /// The second nearest region that has a routable instance, or the nearest if no other has one.
    Backup,
    /// The region with this name.
    Region(&'a str),
}

/// The order of instances within a region. In both, every node appears once before any appears twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Order {
    /// Starts at another instance on each call.
    #[default]
    Random,
    /// Repeats while the app's routes are unchanged, and a limited answer keeps most of its instances when others come
    /// and go. It differs between agents, and between starts of one agent. After their first instances, nodes appear in
    /// proportion to their instances.
    Stable,
}

/// The parameters of [`Reader::lookup_into`](crate::Reader::lookup_into). The default is every instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Query<'a> {
    /// The most instances to return.
    pub limit: usize,
    /// Which regions to cover.
    pub scope: Scope<'a>,
    /// The order within a region.
    pub order: Order,
}

impl Default for Query<'_> {
    fn default() -> Self {
        Self { limit: usize::MAX, scope: Scope::All, order: Order::Random }
    }
}

/// The rows of one owner.
#[derive(Clone, Copy)]
struct Group {
    owner: u16,
    row_count: usize,
    /// How many of them the answer may include.
    taken_count: usize,
    /// The subtree of the rows and its level, until they have been copied to [`Scratch::entries`].
    subtree: Option<(Subtree, usize)>,
    /// The index of the first row in [`Scratch::entries`].
    start: usize,
    /// The index of the owner in the answer.
    answer_owner: usize,
}

#[derive(Default)]
pub(super) struct Scratch {
    groups: Vec<Group>,
    entries: Vec<Entry>,
    /// The sort key, the group and the index within it of each row of a proportional order.
    ranks: Vec<(u64, u32, u32)>,
}

pub(super) fn fill_buffer(
    snapshot: &Snapshot<'_>,
    app: &[u8],
    query: Query<'_>,
    buffer: &mut InstanceBuffer,
) -> ReadResult<Certainty> {
    buffer.answer.clear();
    let Some(root) = snapshot.find_root(app, TrieKind::Routes)? else { return snapshot.get_certainty_of_absence(app) };
    // The certainty of an answer does not depend on its limit.
    let probing_query = Query { limit: query.limit.max(1), ..query };
    let (_, certainty) = snapshot.select_routes(app, |snapshot| {
        select_items(snapshot, app, root, probing_query, buffer)?;
        Ok((!buffer.is_empty()).then_some(()))
    })?;
    buffer.answer.items.truncate(query.limit);
    buffer.answer.copy_records(snapshot)?;
    Ok(certainty)
}

#[inline(always)]
fn select_items(
    snapshot: &Snapshot<'_>,
    app: &[u8],
    root: Subtree,
    query: Query<'_>,
    InstanceBuffer { answer, scratch }: &mut InstanceBuffer,
) -> ReadResult<()> {
    let mut ranks = match query.scope {
        Scope::All | Scope::Nearest => 0..usize::MAX,
        Scope::Backup => find_backup_ranks(snapshot, root, scratch)?,
        Scope::Region(name) => match snapshot.find_region_rank(fold_case(name, &mut None))? {
            Some(rank) => usize::from(rank)..usize::from(rank) + 1,
            None => return Ok(()),
        },
    };
    let seed = match query.order {
        Order::Random => super::random::generate_seed(),
        Order::Stable => u64::from(hash_label(app, snapshot.seed)),
    };
    while answer.items.len() < query.limit
        && (query.scope != Scope::Nearest || answer.items.is_empty())
        && let Some(next) = snapshot.find_next_region(root, ranks.start)?
        && ranks.contains(&usize::from(next.rank))
    {
        let limit = query.limit - answer.items.len();
        RegionLookup { snapshot, scratch, region: next.region, order: query.order, seed, limit }
            .append_to(answer, next)?;
        ranks.start = usize::from(next.rank) + 1;
    }
    Ok(())
}

/// Returns the rank that [`Scope::Backup`] selects, as a range that is empty if the app has no routable instance.
fn find_backup_ranks(snapshot: &Snapshot<'_>, root: Subtree, scratch: &mut Scratch) -> ReadResult<Range<usize>> {
    let (mut ranks, mut region_count, mut first_rank) = (0..0, 0, 0);
    while region_count < 2
        && let Some(next) = snapshot.find_next_region(root, first_rank)?
    {
        scratch.groups.clear();
        RegionLookup { snapshot, scratch, region: next.region, order: Order::Stable, seed: 0, limit: 1 }
            .collect_groups(next.subtree, 1)?;
        first_rank = usize::from(next.rank) + 1;
        if !scratch.groups.is_empty() {
            (ranks, region_count) = (usize::from(next.rank)..first_rank, region_count + 1);
        }
    }
    Ok(ranks)
}

struct RegionLookup<'a> {
    snapshot: &'a Snapshot<'a>,
    scratch: &'a mut Scratch,
    region: u8,
    order: Order,
    seed: u64,
    limit: usize,
}

impl RegionLookup<'_> {
    fn append_to(&mut self, answer: &mut Answer, region: RegionSubtree) -> ReadResult<()> {
        self.scratch.groups.clear();
        self.scratch.entries.clear();
        self.collect_groups(region.subtree, 1)?;
        self.scratch.groups.truncate(self.limit);
        if self.scratch.groups.is_empty() {
            return Ok(());
        }
        self.snapshot.load_region_name(region.region, &mut answer.regions.push_mut((Label::EMPTY, region.rank)).0)?;
        let quota = self.compute_quota();
        // A stable subset gets all of a proxy's requests, so equal quotas would overload the instances of a small node.
        let row_counts = || self.scratch.groups.iter().map(|group| group.row_count);
        let is_proportional = self.order == Order::Stable && quota > 1 && row_counts().min() != row_counts().max();
        let total_row_count = is_proportional.then(|| row_counts().sum::<usize>().max(1));
        for index in 0..self.scratch.groups.len() {
            let mut group = self.scratch.groups[index];
            let get_share = |total: usize| (self.limit.min(total) * group.row_count).div_ceil(total);
            group.taken_count = total_row_count.map_or(group.row_count.min(quota), get_share);
            if let Some((subtree, level)) = group.subtree.take() {
                group.start = self.scratch.entries.len();
                self.collect_entries(subtree, level, group.start + group.taken_count)?;
                group.taken_count = self.scratch.entries.len() - group.start;
            }
            group.answer_owner = answer.owners.len();
            let owner = AnswerOwner { name: Label::EMPTY, owner: group.owner, region: answer.regions.len() - 1 };
            self.snapshot.load_node_name(group.owner, &mut answer.owners.push_mut(owner).name)?;
            self.scratch.groups[index] = group;
        }
        let Scratch { groups, entries, ranks } = self.scratch;
        let end = answer.items.len().saturating_add(self.limit);
        let create_item = |group: &Group, index: usize| Item::new(entries[group.start + index], group.answer_owner);
        if is_proportional {
            // Adams's method of apportionment: the rows are ordered by their index as a fraction of their owner's rows.
            ranks.clear();
            for (group_index, group) in groups.iter().enumerate() {
                let get_fraction = |index: usize| ((index as u64) << u32::BITS) / group.row_count as u64;
                ranks.extend(
                    (0..group.taken_count).map(|index| (get_fraction(index), group_index as u32, index as u32)),
                );
            }
            ranks.sort_unstable();
            answer
                .items
                .extend(ranks.iter().map(|&(_, group, index)| create_item(&groups[group as usize], index as usize)));
        } else {
            for round in 0..quota {
                groups.retain(|group| group.taken_count > round);
                if groups.is_empty() {
                    break;
                }
                answer.items.extend(groups.iter().map(|group| create_item(group, round)));
            }
        }
        answer.items.truncate(end);
        Ok(())
    }

    /// Returns the least number of rows to take from each owner that reaches the limit, or that takes all rows.
    fn compute_quota(&self) -> usize {
        let row_counts = || self.scratch.groups.iter().map(|group| group.row_count);
        let (mut low, mut high) = (1, row_counts().max().unwrap_or(0).min(self.limit - self.scratch.groups.len() + 1));
        while low < high {
            let quota = low.midpoint(high);
            if row_counts().map(|count| count.min(quota)).sum::<usize>() < self.limit {
                low = quota + 1;
            } else {
                high = quota;
            }
        }
        low
    }

    /// Returns the index in `0..length` at which to start. In a stable order it is chosen by rendezvous hashing of each
    /// element's identity, so that it stays with that element when others come and go.
    fn choose_start(&self, length: usize, level: usize, get_identity: impl Fn(usize) -> u64) -> usize {
        let seed = self.seed.wrapping_add(level as u64);
        match self.order {
            _ if length <= 1 => 0,
            Order::Random => reduce_to_range(mix_bits(seed), length as u64) as usize,
            Order::Stable => (0..length).min_by_key(|&index| mix_bits(seed ^ get_identity(index) << 8)).unwrap_or(0),
        }
    }

    /// Yields the index of each child, from the chosen start.
    fn rotate_children(&self, branch: Branch<'_>, level: usize) -> impl Iterator<Item = usize> + use<> {
        let start = self.choose_start(branch.len(), level, |index| branch.load_digit(index).map_or(0, u64::from));
        (start..branch.len()).chain(0..start)
    }

    /// Rotates rows of one owner in `entries` to the chosen start.
    fn rotate_entries(&mut self, range: Range<usize>) {
        let start = self.choose_start(range.len(), LEVEL_COUNT, |index| self.scratch.entries[range.start + index].0);
        self.scratch.entries[range].rotate_left(start);
    }

    /// Finds routable owners until there are `limit` of them.
    fn collect_groups(&mut self, subtree: Subtree, level: usize) -> ReadResult<()> {
        let group =
            Group { owner: subtree.owner, row_count: 0, taken_count: 0, subtree: None, start: 0, answer_owner: 0 };
        if subtree.owner != MIXED_OWNERS {
            if self.snapshot.is_routable_in(subtree.owner, self.region) {
                subtree.prefetch(self.snapshot.words);
                self.snapshot.prefetch_owner(subtree.owner);
                let row_count = subtree.total.get_row_count();
                self.scratch.groups.push(Group { row_count, subtree: Some((subtree, level)), ..group });
            }
        } else if subtree.link.get_kind() == Kind::List {
            let (first_entry, first_group) = (self.scratch.entries.len(), self.scratch.groups.len());
            self.scratch.entries.extend(load_list(self.snapshot.words, subtree.link)?.iter().map(Entry));
            let mut start = first_entry;
            while let Some(owner) = self.scratch.entries.get(start).map(|entry| entry.get_owner()) {
                let row_count =
                    self.scratch.entries[start..].iter().take_while(|entry| entry.get_owner() == owner).count();
                if self.snapshot.is_routable_in(owner, self.region) {
                    self.rotate_entries(start..start + row_count);
                    self.scratch.groups.push(Group { owner, row_count, start, ..group });
                }
                start += row_count;
            }
            let groups = &self.scratch.groups[first_group..];
            let rotation = self.choose_start(groups.len(), level, |index| u64::from(groups[index].owner));
            self.scratch.groups[first_group..].rotate_left(rotation);
        } else if level < FIRST_ID_LEVEL {
            let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
            for index in self.rotate_children(branch, level) {
                self.collect_groups(branch.load_child(index)?, level + 1)?;
                if self.scratch.groups.len() >= self.limit {
                    break;
                }
            }
        } else {
            return Err(InvalidRead);
        }
        Ok(())
    }

    /// Copies rows of one owner until `entries` has `end` elements.
    fn collect_entries(&mut self, subtree: Subtree, level: usize, end: usize) -> ReadResult<()> {
        match subtree.link.get_kind() {
            Kind::Record => self.scratch.entries.push(subtree.to_entry()),
            Kind::List => {
                let start = self.scratch.entries.len();
                self.scratch.entries.extend(load_list(self.snapshot.words, subtree.link)?.iter().map(Entry));
                self.rotate_entries(start..self.scratch.entries.len());
                self.scratch.entries.truncate(end);
            }
            Kind::Branch => {
                self.snapshot.validate()?;
                let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
                for index in self.rotate_children(branch, level) {
                    if self.scratch.entries.len() >= end {
                        break;
                    }
                    self.collect_entries(branch.load_child(index)?, level + 1, end)?;
                }
            }
        }
        Ok(())
    }
}
