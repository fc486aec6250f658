//! Holds the crates' dependencies to the table in `ARCHITECTURE.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

type Uses = BTreeMap<String, BTreeSet<String>>;

fn documented(root: &Path) -> Uses {
    let text = fs::read_to_string(root.join("ARCHITECTURE.md")).unwrap();
    let row = |line: &str| {
        let (name, rest) = line.strip_prefix("| `crates/")?.split_once('`')?;
        let uses = rest.split('|').nth(2)?.split(',').map(str::trim).filter(|it| !it.is_empty());
        Some((name.to_owned(), uses.map(Into::into).collect()))
    };
    text.lines().filter_map(row).collect()
}

fn declared(root: &Path) -> Uses {
    let uses = |folder: fs::DirEntry| {
        let manifest = fs::read_to_string(folder.path().join("Cargo.toml")).ok()?;
        let lines = manifest.lines().take_while(|line| *line != "[dev-dependencies]");
        let names =
            lines.filter_map(|line| line.strip_prefix("tidemark-")?.split(['.', ' ']).next());
        Some((folder.file_name().into_string().ok()?, names.map(Into::into).collect()))
    };
    let folders = fs::read_dir(root.join("crates")).unwrap().map(Result::unwrap);
    folders.filter(|folder| folder.file_name() != "cli").filter_map(uses).collect()
}

#[test]
fn each_crate_uses_exactly_what_the_map_says() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    assert!(declared(&root).contains_key("client"));
    assert_eq!(declared(&root), documented(&root));
}
