//! Checks the crates' dependencies, modules and layers against what `ARCHITECTURE.md` says of them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

type Uses = BTreeMap<String, BTreeSet<String>>;
type Ranks<'a> = BTreeMap<&'a str, usize>;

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
    // Some paths in the bucket start as a crate's name does.
    let map: String = text.split("\n## ").filter(|it| !it.starts_with("In the bucket")).collect();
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

/// The rank of each module in the tables that are headed "layer of `CRATE`", by crate.
fn layers(text: &str) -> BTreeMap<&str, Ranks<'_>> {
    let (mut crates, mut lines) = (BTreeMap::new(), text.lines());
    while let Some(header) = lines.find_map(|line| line.strip_prefix("| layer of `")) {
        let rows = lines.by_ref().skip(1).map_while(|line| line.split('|').nth(1));
        let ranks = rows.enumerate().flat_map(|(rank, cell)| {
            let modules = cell.split('`').skip(1).step_by(2);
            modules.map(move |it| (it.trim_end_matches(".rs").trim_end_matches('/'), rank))
        });
        crates.insert(header.split('`').next().unwrap(), ranks.collect());
    }
    crates
}

/// The words and punctuation of a source file, without its comments and its unit tests.
fn tokens(source: &str) -> Vec<&str> {
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let is_word = |it: char| it.is_alphanumeric() || it == '_';
    let mut tokens = Vec::new();
    for mut rest in code.lines().map(str::trim_start) {
        while let Some(first) = rest.chars().next().filter(|_| !rest.starts_with("//")) {
            let word_bytes = rest.find(|it| !is_word(it)).unwrap_or(rest.len());
            let (token, after) = rest.split_at(word_bytes.max(first.len_utf8()));
            tokens.push(token);
            rest = after.trim_start();
        }
    }
    tokens
}

/// The names in the crate's root that `source` uses. Its module is `depth` levels below the root.
fn imports(source: &str, depth: usize) -> BTreeSet<&str> {
    let (tokens, mut names) = (tokens(source), BTreeSet::new());
    let (from_root, up_to_root) = (["crate", ":", ":"], ["super", ":", ":"].repeat(depth));
    for rest in (0..tokens.len()).map(|start| &tokens[start..]) {
        let path = rest.strip_prefix(&from_root).or_else(|| rest.strip_prefix(&up_to_root[..]));
        let (mut braces, mut before) = (0, "");
        for &token in path.unwrap_or_default() {
            match token {
                "{" => braces += 1,
                "}" => braces -= 1,
                _ if braces == 0 || braces == 1 && ["{", ","].contains(&before) => {
                    names.insert(token);
                }
                _ => {}
            }
            before = token;
            if braces == 0 {
                break;
            }
        }
    }
    names
}

/// The module that `name` comes from, if `lib` re-exports it.
fn origin<'a>(lib: &[&'a str], name: &str) -> Option<&'a str> {
    lib.split(|token| *token == ";").find_map(|statement| {
        let path = &statement[statement.iter().position(|token| *token == "use")? + 1..];
        let path = path.strip_prefix(&["crate", ":", ":"])?;
        path.contains(&name).then_some(path[0])
    })
}

/// The imports in `source`, the file at `path` under `src`, that point the wrong way.
fn wrong_imports(ranks: &Ranks, lib: &str, path: &str, source: &str) -> Vec<String> {
    let modules: Vec<_> =
        path.trim_end_matches(".rs").split('/').filter(|step| *step != "mod").collect();
    let (own, lib) = (modules[0], tokens(lib));
    let Some(own_rank) = ranks.get(own) else { return vec![format!("{path} is in no layer")] };
    let is_wrong = |name: &&str| {
        let module = origin(&lib, name).unwrap_or(name);
        module != own && ranks.get(module).is_none_or(|rank| rank >= own_rank)
    };
    let wrong = imports(source, modules.len()).into_iter().filter(is_wrong);
    wrong.map(|name| format!("{path} imports {name}")).collect()
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
    entries.flat_map(|entry| files_under(entry.unwrap().path())).collect()
}

#[test]
fn folders_import_only_the_layers_listed_above_them() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let text = fs::read_to_string(root.join("ARCHITECTURE.md")).unwrap();
    assert!(
        ["client", "kafka", "node", "tree"].iter().all(|name| layers(&text).contains_key(name))
    );
    for (name, ranks) in layers(&text) {
        let src = root.join("crates").join(name).join("src");
        for module in ranks.keys().map(|module| src.join(module)) {
            assert!(module.is_dir() || module.with_extension("rs").is_file(), "{module:?} is gone");
        }
        let (lib, mut wrong) = (fs::read_to_string(src.join("lib.rs")).unwrap(), Vec::new());
        for file in files_under(src.clone()) {
            let path = file.strip_prefix(&src).unwrap().to_str().unwrap();
            if path != "lib.rs" && !file.ends_with("tests.rs") {
                wrong.extend(wrong_imports(
                    &ranks,
                    &lib,
                    path,
                    &fs::read_to_string(&file).unwrap(),
                ));
            }
        }
        assert!(wrong.is_empty(), "against the layers of {name}: {wrong:#?}");
    }
}

#[test]
fn an_import_that_points_the_wrong_way_is_found_however_it_is_written() {
    let table =
        "| layer of `x` | |\n| - | - |\n| `low.rs` | |\n| `mid/`, `peer/` | |\n| `top/` | |";
    let ranks = &layers(table)["x"];
    let lib = "mod low; pub use crate::low::Low;\npub use crate::top::{Other, Top}; struct Root;";
    let check = |path, source| wrong_imports(ranks, lib, path, source);
    for right in [
        "use crate::{Low, low::{self, top}, mid::Own,};",
        "use super::top; // crate::top",
        "#[cfg(test)]\nmod tests {\n    use crate::Top;\n}",
    ] {
        assert_eq!(check("mid/file.rs", right), [""; 0], "{right}");
    }
    for wrong in [
        "use crate::top::Top;",
        "use crate::peer;",
        "use crate::Root;",
        "use crate::*;",
        "use crate::{\n    low::{A, B},\n    Top,\n};",
        "fn f() { super::super::top::f() }",
    ] {
        assert_eq!(check("mid/file.rs", wrong).len(), 1, "{wrong}");
    }
    assert_eq!(check("mid/mod.rs", "use super::top;"), ["mid/mod.rs imports top"]);
    assert_eq!(check("new.rs", ""), ["new.rs is in no layer"]);
}

/// The folders of this workspace, and the Kafka libraries, that a build of the binary pulls in.
fn binary_depends_on(flags: &[&str]) -> BTreeSet<&'static str> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap();
    let mut cargo = std::process::Command::new(env!("CARGO"));
    cargo.args(["tree", "--frozen", "-p", "tidemark", "--edges=no-dev", "--prefix=none"]);
    let output = cargo.args(flags).current_dir(&root).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout).unwrap().replace(root.to_str().unwrap(), "");
    let parts = ["/crates/node", "/crates/kafka", "rdkafka", "openssl-sys", "/lab/", "/standins/"];
    parts.into_iter().filter(|part| tree.contains(part)).collect()
}

#[test]
fn a_node_needs_neither_the_lab_nor_kafka() {
    assert_eq!(binary_depends_on(&[]).len(), 6);
    assert_eq!(binary_depends_on(&["--no-default-features"]), ["/crates/node"].into());
    assert_eq!(
        binary_depends_on(&["--no-default-features", "--features=kafka"]),
        ["/crates/node", "/crates/kafka", "rdkafka", "openssl-sys"].into()
    );
}
