//! The changes that write no row. Each is encoded as the delete of an id that is no label.

use super::settings::SettingKey;
use crate::data::label::is_label;

/// What a delete of a reserved id means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ControlChange {
    /// A client has replaced all rows, and so has deleted any that its server did not know.
    Replacement,
    Setting {
        key: SettingKey,
        is_enabled: bool,
    },
}

impl ControlChange {
    /// Returns `None` for the id of a row, and for an invalid one.
    #[inline]
    pub(crate) fn parse(id: &str) -> Option<Self> {
        match id.as_bytes().first()? {
            b'*' | b'+' | b'-' => Self::parse_reserved(id),
            _ => None,
        }
    }

    fn parse_reserved(id: &str) -> Option<Self> {
        let key = match id.split_at(1) {
            // The logs of release 0.3.0 have a hexadecimal number there.
            ("*", suffix) => return (suffix.is_empty() || is_label(suffix)).then_some(Self::Replacement),
            (_, "/drain") => SettingKey::Drain,
            (_, path) => match path.rsplit_once('/').filter(|(_, node)| is_label(node))? {
                ("/mute", node) => SettingKey::Mute(node.into()),
                ("/backup-mute", node) => SettingKey::BackupMute(node.into()),
                _ => return None,
            },
        };
        Some(Self::Setting { key, is_enabled: id.starts_with('+') })
    }

    pub(crate) fn format_id(&self) -> String {
        let Self::Setting { key, is_enabled } = self else { return "*".into() };
        let sign = if *is_enabled { '+' } else { '-' };
        match key {
            SettingKey::Drain => format!("{sign}/drain"),
            SettingKey::Mute(node) => format!("{sign}/mute/{node}"),
            SettingKey::BackupMute(node) => format!("{sign}/backup-mute/{node}"),
        }
    }

    /// Returns whether `id` drains its owner.
    pub(crate) fn is_drain(id: &str) -> bool {
        Self::parse(id) == Some(Self::Setting { key: SettingKey::Drain, is_enabled: true })
    }
}
