//! Checks, from the sources, which modules of the crate may name which.

use std::path::{Path, PathBuf};

/// Each component and the components that it may name. An entry names only earlier ones, so there is no cycle.
/// Any other module may name no component.
const COMPONENTS: [(&str, &[&str]); 11] = [
    ("link", &[]),
    ("replicas", &[]),
    ("topology", &["link"]),
    ("detector", &["link", "topology"]),
    ("flood", &["link", "replicas", "topology"]),
    ("sync", &["link", "replicas", "topology", "detector"]),
    ("propagation", &["link", "replicas", "topology"]),
    ("writer", &["replicas"]),
    ("stops", &["replicas"]),
    ("lifecycle", &["replicas", "topology", "detector"]),
    (
        "node",
        &["link", "replicas", "topology", "detector", "flood", "sync", "propagation", "writer", "stops", "lifecycle"],
    ),
];

fn list_files(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.to_owned()];
    }
    path.read_dir().unwrap().flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

/// Returns the components that `source` names in a path. `Node`, which the crate's root exports, counts as `node`.
fn list_named_components(source: &str) -> Vec<&'static str> {
    let code = source.lines().filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n");
    let mut names = Vec::new();
    for path in code.split("crate::").skip(1).chain(code.split("super::").skip(1)) {
        let name_count = if path.starts_with('{') { usize::MAX } else { 1 };
        let words =
            path.split('}').next().unwrap().split(|character: char| !character.is_alphanumeric() && character != '_');
        names.extend(words.take(name_count).map(|name| if name == "Node" { "node" } else { name }));
    }
    COMPONENTS.iter().map(|(name, _)| *name).filter(|name| names.contains(name)).collect()
}

#[test]
fn allowed_imports_form_no_cycle() {
    for (index, (component, imports)) in COMPONENTS.iter().enumerate() {
        assert!(
            imports.iter().all(|import| COMPONENTS[..index].iter().any(|(name, _)| name == import)),
            "{component} may name a later component"
        );
    }
}

#[test]
fn every_form_of_import_is_found() {
    let source =
        "use crate::{flood, Node};\nuse super::super::link::Link;\n// crate::sync\ncrate::writer::run(topology);";
    assert_eq!(list_named_components(source), ["link", "flood", "writer", "node"]);
}

#[test]
fn modules_name_only_the_components_that_they_may_use() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    assert!(COMPONENTS.iter().all(|(name, _)| root.join(name).is_dir()));
    let is_exempt = |path: &PathBuf| ["lib.rs", "fixture.rs", "tests.rs"].iter().any(|name| path.ends_with(name));
    for path in list_files(&root).iter().filter(|path| !is_exempt(path)) {
        let own = COMPONENTS.iter().find(|(name, _)| path.starts_with(root.join(name)));
        for named in list_named_components(&std::fs::read_to_string(path).unwrap()) {
            assert!(
                own.is_some_and(|(name, imports)| *name == named || imports.contains(&named)),
                "{} names the component {named}",
                path.display()
            );
        }
    }
}
