//! The weighted choice of one instance.
//!
//! The trie's weights include rows that are unroutable or excluded. A pick first samples by those weights and rejects
//! such rows. After a few rejections it sums the eligible weight owner by owner. Both steps are exact, so their
//! combination is too.

use super::{
    Route,
    random::{mix_bits, reduce_to_range},
    snapshot::{Certainty, RegionSubtree, Snapshot},
};
use crate::{
    State,
    error::{InvalidRead, ReadResult},
    label::Label,
    layout::{
        directory::find_slot,
        hash_id, hash_label,
        record::{Record, VERSION_WORD, decode_version},
        trie::{Branch, Entry, FIRST_ID_LEVEL, Key, Kind, MIXED_OWNERS, Subtree, load_list},
    },
};

/// The most routes that [`Reader::pick_next`](crate::Reader::pick_next) can exclude.
pub const MAX_EXCLUDED_ROUTES: usize = 32;
/// The samples before the sum. A larger region makes the sum more expensive, so it gets more of them.
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 64;
const ROWS_PER_SAMPLE: usize = 256;

/// Picks among the app's routable instances that are not in `excluded`. `keys` are the sorted keys of `excluded`.
#[inline]
pub(super) fn pick_route(
    snapshot: &Snapshot<'_>,
    app: &[u8],
    random: u64,
    excluded: &[Route],
    keys: &[Key],
    result: &mut Option<Route>,
) -> ReadResult<Certainty> {
    let words = snapshot.words;
    let found = find_slot(words, snapshot.directory, hash_label(app, snapshot.seed), |_, link| {
        let root = snapshot.load_root(link)?;
        // The name is compared in the picked record, which saves reading another one.
        let (picked, certainty) = match pick_entry(snapshot, root, random, excluded, keys)? {
            Some(picked) => (Some(picked), Certainty::Known),
            None => snapshot
                .select_last_known_routes(app, move |snapshot| pick_entry(snapshot, root, random, excluded, keys))?,
        };
        let Some((region, entry)) = picked else {
            return Ok(snapshot.load_first_record(link)?.has_app(app)?.then_some(None));
        };
        snapshot.prefetch_entry(entry);
        let record = Record::load(words, entry.get_offset())?;
        Ok(record.has_app(app)?.then_some(Some((region, entry.get_owner(), record, certainty))))
    })?;
    let Some((region, owner, record, certainty)) = found.flatten() else {
        *result = None;
        return if snapshot.has_gap_list_changed() { Err(InvalidRead) } else { snapshot.get_certainty_of_absence(app) };
    };
    load_route(snapshot, region, owner, record, result)?;
    Ok(certainty)
}

#[inline(always)]
pub(super) fn load_route(
    snapshot: &Snapshot<'_>,
    region: u8,
    owner: u16,
    record: Record<'_>,
    result: &mut Option<Route>,
) -> ReadResult<()> {
    let route = result.insert(Route {
        address: record.load_address(),
        weight: record.header.get_weight(),
        version: decode_version(record.words.load(VERSION_WORD)?),
        state: State::Running,
        owner,
        id: Label::EMPTY,
        node: Label::EMPTY,
        region: Label::EMPTY,
    });
    record.load_id(&mut route.id)?;
    snapshot.load_node_name(owner, &mut route.node)?;
    snapshot.load_region_name(region, &mut route.region)
}

/// Returns the row at cumulative weight `target` in subtrees that have totals, or `None` if its owner is not routable.
pub(super) fn sample_entry(
    snapshot: &Snapshot<'_>,
    pool: &[RegionSubtree],
    mut target: u64,
) -> ReadResult<Option<Entry>> {
    for &RegionSubtree { region, subtree, .. } in pool {
        let Some(rest) = target.checked_sub(subtree.total.get_weight()) else {
            let entry = RegionPick { snapshot, region, excluded: &[] }.sample(subtree, 1, target)?;
            return Ok(entry.filter(|entry| snapshot.is_routable_in(entry.get_owner(), region)));
        };
        target = rest;
    }
    Ok(None)
}

/// Returns the certainty of a lookup of all the routes below `root`.
pub(super) fn get_certainty(snapshot: &Snapshot<'_>, app: &[u8], root: Subtree) -> ReadResult<Certainty> {
    Ok(snapshot.select_routes(app, |snapshot| pick_entry(snapshot, root, 0, &[], &[]))?.1)
}

/// Returns the key of an excluded route. Its region digit is never compared.
pub(super) fn compute_excluded_key(route: &Route, seed: u64) -> Key {
    Key::new(0, route.owner, hash_id(route.id.as_bytes(), seed))
}

#[inline(always)]
fn pick_entry(
    snapshot: &Snapshot<'_>,
    root: Subtree,
    random: u64,
    excluded: &[Route],
    keys: &[Key],
) -> ReadResult<Option<(u8, Entry)>> {
    if root.link.get_kind() == Kind::Record && keys.is_empty() {
        return Ok(snapshot.get_routable_region(root.owner).map(|region| (region, root.to_entry())));
    }
    let mut first_rank = 0;
    while let Some(RegionSubtree { region, rank, subtree }) = snapshot.find_next_region(root, first_rank)? {
        if let Some(entry) = (RegionPick { snapshot, region, excluded }).pick(subtree, keys, mix_bits(random))? {
            return Ok(Some((region, entry)));
        }
        first_rank = usize::from(rank) + 1;
    }
    Ok(None)
}

struct RegionPick<'a> {
    snapshot: &'a Snapshot<'a>,
    region: u8,
    excluded: &'a [Route],
}

/// Narrows sorted keys that agree above `level` to those with `digit` at it.
#[inline]
fn narrow_keys(keys: &[Key], level: usize, digit: u16) -> &[Key] {
    let keys = &keys[keys.partition_point(|key| key.get_digit(level) < digit)..];
    &keys[..keys.partition_point(|key| key.get_digit(level) == digit)]
}

impl RegionPick<'_> {
    #[inline]
    fn pick(&self, subtree: Subtree, keys: &[Key], mut random: u64) -> ReadResult<Option<Entry>> {
        if subtree.link.get_kind() == Kind::Branch {
            for _ in 0..(subtree.total.get_row_count() / ROWS_PER_SAMPLE).clamp(MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT) {
                if let Some(entry) = self.sample(subtree, 1, reduce_to_range(random, subtree.total.get_weight()))?
                    && self.is_eligible(entry, keys)?
                {
                    return Ok(Some(entry));
                }
                random = mix_bits(random);
            }
        }
        // The eligible weight can only fall during a read. If it falls between the two passes, both are repeated.
        let mut previous_weight = u64::MAX;
        loop {
            let weight = self.sum_weight(subtree, 1, keys)?;
            if weight == 0 {
                return Ok(None);
            }
            if let Some(entry) = self.select(subtree, 1, keys, reduce_to_range(random, weight))? {
                return Ok(Some(entry));
            }
            if weight >= std::mem::replace(&mut previous_weight, weight) {
                return Err(InvalidRead);
            }
        }
    }

    /// Returns the row at cumulative weight `target` among all rows, or `None` as soon as its owner is unroutable.
    #[inline]
    fn sample(&self, mut subtree: Subtree, mut level: usize, mut target: u64) -> ReadResult<Option<Entry>> {
        loop {
            if subtree.owner != MIXED_OWNERS && !self.snapshot.is_routable_in(subtree.owner, self.region) {
                return Ok(None);
            }
            match subtree.link.get_kind() {
                Kind::Record => return Ok(Some(subtree.to_entry())),
                Kind::List => {
                    let list = load_list(self.snapshot.words, subtree.link)?;
                    let (mut index, mut sum) = (0, 0);
                    for word in list.iter() {
                        sum += Entry(word).get_weight();
                        index += usize::from(sum <= target);
                    }
                    return list.load(index).map(|word| Some(Entry(word)));
                }
                Kind::Branch => {
                    let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
                    let index = branch.find_by_weight(target);
                    target = target.wrapping_sub(branch.load_preceding_total(index).get_weight());
                    (subtree, level) = (branch.load_child(index)?, level + 1);
                    subtree.prefetch(self.snapshot.words);
                }
            }
        }
    }

    #[inline]
    fn is_eligible(&self, entry: Entry, keys: &[Key]) -> ReadResult<bool> {
        let is_routable = self.snapshot.is_routable_in(entry.get_owner(), self.region);
        Ok(is_routable && (keys.is_empty() || !self.is_excluded(entry)?))
    }

    fn is_excluded(&self, entry: Entry) -> ReadResult<bool> {
        for route in self.excluded.iter().filter(|route| route.owner == entry.get_owner()) {
            let mut id = Label::EMPTY;
            Record::load(self.snapshot.words, entry.get_offset())?.load_id(&mut id)?;
            if id == route.id {
                return Ok(true);
            }
        }
        Ok(false)
    }

    #[inline]
    fn get_eligible_weight(&self, entry: Entry, keys: &[Key]) -> ReadResult<u64> {
        Ok(u64::from(self.is_eligible(entry, keys)?) * entry.get_weight())
    }

    /// Sums the eligible weight, descending only where owners are mixed or one of `keys` leads.
    #[inline]
    fn sum_weight(&self, subtree: Subtree, level: usize, keys: &[Key]) -> ReadResult<u64> {
        if subtree.owner != MIXED_OWNERS && keys.is_empty() {
            return Ok(u64::from(self.snapshot.is_routable_in(subtree.owner, self.region)) * subtree.total.get_weight());
        }
        self.sum_weight_of_parts(subtree, level, keys)
    }

    fn sum_weight_of_parts(&self, subtree: Subtree, level: usize, keys: &[Key]) -> ReadResult<u64> {
        match subtree.link.get_kind() {
            Kind::Record => self.get_eligible_weight(subtree.to_entry(), keys),
            Kind::List => {
                let list = load_list(self.snapshot.words, subtree.link)?;
                list.iter().map(|word| self.get_eligible_weight(Entry(word), keys)).sum()
            }
            Kind::Branch if level >= FIRST_ID_LEVEL && subtree.owner == MIXED_OWNERS => Err(InvalidRead),
            Kind::Branch => {
                let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
                (0..branch.len()).try_fold(0_u64, |sum, index| {
                    let keys = narrow_keys(keys, level, branch.load_digit(index)?);
                    Ok(sum.saturating_add(self.sum_weight(branch.load_child(index)?, level + 1, keys)?))
                })
            }
        }
    }

    /// Returns the row at cumulative weight `target` among the eligible rows.
    fn select(&self, subtree: Subtree, level: usize, keys: &[Key], mut target: u64) -> ReadResult<Option<Entry>> {
        if subtree.owner != MIXED_OWNERS && keys.is_empty() {
            return self.sample(subtree, level, target);
        }
        match subtree.link.get_kind() {
            Kind::Record => return Ok(Some(subtree.to_entry())),
            Kind::List => {
                for entry in load_list(self.snapshot.words, subtree.link)?.iter().map(Entry) {
                    let Some(rest) = target.checked_sub(self.get_eligible_weight(entry, keys)?) else {
                        return Ok(Some(entry));
                    };
                    target = rest;
                }
            }
            Kind::Branch => {
                let branch = Branch::load(self.snapshot.words, subtree.link, level)?;
                for index in 0..branch.len() {
                    let (child, keys) =
                        (branch.load_child(index)?, narrow_keys(keys, level, branch.load_digit(index)?));
                    let Some(rest) = target.checked_sub(self.sum_weight(child, level + 1, keys)?) else {
                        return self.select(child, level + 1, keys, target);
                    };
                    target = rest;
                }
            }
        }
        Ok(None)
    }
}
