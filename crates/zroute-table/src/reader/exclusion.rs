//! Finding the owners of excluded routes, which may come from another table or from before an index was reused.

use super::{MAX_EXCLUDED_ROUTES, Route, snapshot::Snapshot};
use crate::{error::ReadResult, label::Label};

/// Returns `excluded` with the owner indexes of `snapshot`. It is copied to `storage` only if one differs.
pub(super) fn resolve_owners<'a>(
    snapshot: &Snapshot<'_>,
    excluded: &'a [Route],
    storage: &'a mut Option<[Route; MAX_EXCLUDED_ROUTES]>,
) -> ReadResult<&'a [Route]> {
    for (index, route) in excluded.iter().enumerate() {
        let owner = snapshot.find_visible_owner(&route.node, route.owner)?;
        if owner != Some(route.owner) {
            let copy_routes = || std::array::from_fn(|index| *excluded.get(index).unwrap_or(route));
            let resolved = &mut storage.get_or_insert_with(copy_routes)[index];
            match owner {
                Some(owner) => resolved.owner = owner,
                // No row has the empty ID.
                None => resolved.id = Label::EMPTY,
            }
        }
    }
    Ok(storage.as_ref().map_or(excluded, |routes| &routes[..excluded.len()]))
}
