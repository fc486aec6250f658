//! `scripts/mutants` takes minutes. This only keeps its patches from going stale.

use std::fs::File;
use std::path::Path;
use std::process::Command;

#[test]
fn every_mutant_still_applies() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mutants: Vec<_> = root.join("lab/mutants").read_dir().unwrap().collect();
    assert_eq!(mutants.len(), 9);
    for mutant in mutants {
        let mutant = mutant.unwrap().path();
        let dry_run = Command::new("patch")
            .args(["--dry-run", "--force", "--strip", "1", "--fuzz", "0"])
            .current_dir(&root)
            .stdin(File::open(&mutant).unwrap())
            .output()
            .unwrap();
        let complaint = String::from_utf8_lossy(&dry_run.stdout);
        assert!(dry_run.status.success(), "{}: {complaint}", mutant.display());
    }
}
