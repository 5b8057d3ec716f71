//! The filters and the key of a lookup.

/// Which of an app's routes a lookup returns, and in which order. The default is all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RouteSelection {
    /// Only instances in this region.
    pub region: Option<String>,
    /// Only instances with this id.
    pub id: Option<String>,
    /// Only instances whose metadata has all of these entries.
    pub metadata: Vec<(String, String)>,
    /// Orders each region's instances by this key, in the same way on every node.
    pub key: Option<String>,
}

impl RouteSelection {
    pub(crate) fn to_parameters(&self) -> Vec<(String, &str)> {
        let fields = [("region", &self.region), ("id", &self.id), ("key", &self.key)];
        let fields = fields.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value.as_deref()?)));
        fields.chain(self.metadata.iter().map(|(key, value)| (format!("metadata.{key}"), value.as_str()))).collect()
    }
}
