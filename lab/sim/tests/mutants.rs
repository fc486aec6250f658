//! `scripts/mutants` takes minutes. This only keeps its patches from going stale.

use std::fs::{File, read_to_string};
use std::path::{Path, PathBuf};
use std::process::Command;

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn patches(folder: &str) -> Vec<PathBuf> {
    let paths = root().join(folder).read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).collect()
}

#[test]
fn every_mutant_still_applies() {
    let (rules, regressions) = (patches("lab/mutants"), patches("lab/mutants/regressions"));
    assert!(!rules.is_empty() && !regressions.is_empty());
    for mutant in rules.iter().chain(&regressions).chain(&patches("lab/mutants/bundles")) {
        let dry_run = Command::new("patch")
            .args(["--dry-run", "--force", "--strip", "1", "--fuzz", "0"])
            .current_dir(root())
            .stdin(File::open(mutant).unwrap())
            .output()
            .unwrap();
        let complaint = String::from_utf8_lossy(&dry_run.stdout);
        assert!(dry_run.status.success(), "{}: {complaint}", mutant.display());
    }
}

#[test]
fn every_past_bug_names_a_test_that_exists_and_is_in_the_journal() {
    let journal = read_to_string(root().join("journal/regressions.md")).unwrap();
    for mutant in patches("lab/mutants/regressions") {
        let patch = read_to_string(&mutant).unwrap();
        let arguments = patch.lines().find_map(|line| line.strip_prefix("Caught by: ")).unwrap();
        let test = arguments.rsplit([' ', ':']).next().unwrap();
        let search = Command::new("grep")
            .args(["-r", "-q", "-F", &format!("fn {test}("), "crates", "lab"])
            .current_dir(root())
            .status();
        assert!(search.unwrap().success(), "{}: there is no {test}", mutant.display());
        assert!(journal.contains(&format!("`{test}`")), "the journal lacks {test}");
    }
}
