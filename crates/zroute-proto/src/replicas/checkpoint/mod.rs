//! The lazy copy of other owners' replicas on disk. [`crate::checkpoint`] has its format.
//!
//! A restored replica can lack a stop that this node has shown. So it is not
//! [monotonic](super::OwnerState::is_monotonic): peers and its owner can merge it, but lookups and listings do not see it.

mod detached;
mod recorder;
mod restore;
mod shutdown;

pub(super) use self::detached::{DETACHED_STATE, DetachedReplicas};
pub(super) use self::recorder::Recorder;
pub(super) use self::shutdown::ShownDots;
use crate::checkpoint::Author;
use crate::environment::Environment;

fn get_author(env: &Environment) -> Author {
    Author { cluster_id: env.config.cluster_id, node: env.id }
}
