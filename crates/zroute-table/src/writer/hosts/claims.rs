//! The claims of apps on one host, and the answer that follows from them.

use std::{
    collections::{BTreeMap, HashSet, btree_map::Entry},
    sync::Arc,
};

use arrayvec::ArrayVec;

use crate::{MAX_ROWS, label::Label, writer::trie::VALID_TABLE};

const KIND_SHIFT: u32 = 29;
const VALUE_MASK: u32 = (1 << KIND_SHIFT) - 1;
const _: () = assert!(MAX_ROWS <= VALUE_MASK as usize);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::writer) enum ClaimKind {
    Confirmed,
    Unconfirmed,
    /// The row was removed during a gap, so one of the missing changes may list the host again.
    Retained,
}

impl ClaimKind {
    pub(super) const ALL: [Self; 3] = [Self::Confirmed, Self::Unconfirmed, Self::Retained];
}

/// The change of the row count of each [`ClaimKind`].
pub(super) type Deltas = [i32; ClaimKind::ALL.len()];

pub(super) fn sum_deltas(left: Deltas, right: Deltas) -> Deltas {
    std::array::from_fn(|index| left[index] + right[index])
}

/// The rows of one app and kind that list a host.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub(super) kind: ClaimKind,
    pub(super) app: Label,
    pub(super) row_count: u32,
}

/// The claims on a host, or at least two of each kind. Further ones cannot change the answer.
pub(super) type ClaimSample = ArrayVec<Claim, 8>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Answer {
    App(Label),
    Conflict,
}

/// Returns the answer of the stored rows, if there are any, and whether no unconfirmed or retained claim could alter it.
pub(super) fn resolve_claims(claims: &[Claim]) -> (Option<Answer>, bool) {
    let confirmed_count = claims.iter().filter(|claim| claim.kind == ClaimKind::Confirmed).count();
    let mut apps = claims.iter().filter(|claim| claim.kind != ClaimKind::Retained).map(|claim| &claim.app);
    match apps.next() {
        None => (None, false),
        Some(first) if apps.any(|app| app != first) => (Some(Answer::Conflict), confirmed_count > 1),
        Some(app) => (Some(Answer::App(*app)), confirmed_count > 0 && claims.iter().all(|claim| claim.app == *app)),
    }
}

/// The claim bits of an entry's header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StoredClaims {
    /// The kind and row count of the only claim, which is of the entry's app.
    Single(ClaimKind, u32),
    /// The id of a list in [`ClaimLists`].
    List(u32),
}

impl StoredClaims {
    pub(super) const NONE: Self = Self::Single(ClaimKind::Confirmed, 0);

    pub(super) fn decode(bits: u32) -> Self {
        let kind = ClaimKind::ALL.get((bits >> KIND_SHIFT) as usize);
        kind.map_or(Self::List(bits & VALUE_MASK), |&kind| Self::Single(kind, bits & VALUE_MASK))
    }

    pub(super) fn encode(self) -> u32 {
        match self {
            Self::Single(kind, row_count) => (kind as u32) << KIND_SHIFT | row_count,
            Self::List(id) => (ClaimKind::ALL.len() as u32) << KIND_SHIFT | id,
        }
    }
}

/// The claims that their entries cannot hold. Each takes about 45 bytes of private memory, which is less than
/// [`estimate_host_index_bytes`](crate::estimate_host_index_bytes) charges for it.
#[derive(Default)]
pub(super) struct ClaimLists {
    row_counts: BTreeMap<(u32, ClaimKind, Arc<str>), u32>,
    /// One copy of each app of `row_counts`.
    apps: HashSet<Arc<str>>,
    last_id: u32,
}

impl ClaimLists {
    /// Returns the id of a new list of `claims`. A list ends with its last claim.
    pub(super) fn create_list(&mut self, claims: &[Claim]) -> u32 {
        self.last_id = (self.last_id + 1) & VALUE_MASK;
        while !self.sample_claims(self.last_id).is_empty() {
            self.last_id = (self.last_id + 1) & VALUE_MASK;
        }
        for claim in claims {
            self.add_rows(self.last_id, claim.kind, claim.app.as_str(), claim.row_count as i32);
        }
        self.last_id
    }

    pub(super) fn add_rows(&mut self, id: u32, kind: ClaimKind, app: &str, delta: i32) {
        let app = self.apps.get(app).cloned().unwrap_or_else(|| {
            let app = Arc::<str>::from(app);
            self.apps.insert(app.clone());
            app
        });
        match self.row_counts.entry((id, kind, app.clone())) {
            Entry::Vacant(entry) if delta > 0 => _ = entry.insert(delta as u32),
            Entry::Vacant(_) => {}
            Entry::Occupied(mut entry) => match entry.get().saturating_add_signed(delta) {
                0 => _ = entry.remove(),
                row_count => _ = entry.insert(row_count),
            },
        }
        // The references are `app` and the one in `self.apps`.
        if Arc::strong_count(&app) == 2 {
            self.apps.remove(&app);
        }
    }

    pub(super) fn sample_claims(&self, id: u32) -> ClaimSample {
        let list_claims = |kind| {
            let claims = self.row_counts.range((id, kind, Arc::default())..).take(2);
            claims.take_while(move |(key, _)| (key.0, key.1) == (id, kind))
        };
        let claims = ClaimKind::ALL.into_iter().flat_map(list_claims);
        claims
            .map(|((_, kind, app), &row_count)| Claim {
                kind: *kind,
                app: Label::new(app).expect(VALID_TABLE),
                row_count,
            })
            .collect()
    }
}
