//! What lookups do with the rows of an owner.

/// Whether lookups return an owner's running rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum OwnerVisibility {
    /// Never, as for a dead owner.
    Hidden,
    /// In [`LookupError::Stale`](crate::LookupError::Stale), if the lookup selects no row of a routable owner.
    LastKnown,
    /// As current routes.
    Routable,
}
