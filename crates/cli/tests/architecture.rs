//! Holds the crates' dependencies and modules to what `ARCHITECTURE.md` says of them.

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

#[test]
fn each_module_that_the_map_names_is_there() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let text = fs::read_to_string(root.join("ARCHITECTURE.md")).unwrap();
    // Paths in the bucket follow, and some of those start as a crate's name does.
    let (map, _) = text.split_once("## In the bucket").unwrap();
    let module = |name: &str| {
        let (name, module) = name.split_once('/')?;
        let source = root.join("crates").join(name).join("src");
        source.is_dir().then(|| source.join(module))
    };
    let modules: Vec<_> = map.split('`').skip(1).step_by(2).filter_map(module).collect();
    assert!(modules.len() > 30);
    for module in modules {
        assert!(module.is_dir() || module.with_extension("rs").is_file(), "{module:?} is gone");
    }
}
