//! Skews one process's wall clock, or fills its disk, through an `LD_PRELOAD` library.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidemark_harness::ProcessSpec;

const VARIABLE_BYTES: u64 = 8;

/// A variable in the file that the library shares with the run.
#[derive(Clone, Copy)]
pub(crate) enum ShimVariable {
    SkewS,
    SkewedReads,
    DiskFull,
    RefusedWrites,
}

/// The library, if this machine could build it.
pub(crate) struct Shim(Option<PathBuf>);

/// One process's shared variables. Without the library they do nothing, and count nothing.
pub(crate) struct ShimVariables(File);

impl Shim {
    pub fn build(dir: &Path) -> std::io::Result<Self> {
        let (source, library) = (dir.join("shim.c"), dir.join("shim.so"));
        fs::write(&source, include_str!("preload_shim.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-O2", "-o"]).args([&library, &source]).arg("-ldl");
        let built = compiler.output().is_ok_and(|output| output.status.success());
        if !built {
            tracing::warn!("no C compiler built the shim: no clock will jump, and no disk fill");
        }
        Ok(Self(built.then_some(library)))
    }

    pub fn preload(&self, spec: &mut ProcessSpec) -> std::io::Result<ShimVariables> {
        let path = spec.log.with_extension("variables");
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        file.set_len((ShimVariable::RefusedWrites as u64 + 1) * VARIABLE_BYTES)?;
        if let Some(library) = &self.0 {
            spec.env.push(("LD_PRELOAD".into(), library.display().to_string()));
            spec.env.push(("TIDEMARK_SHIM_VARIABLES".into(), path.display().to_string()));
        }
        Ok(ShimVariables(file))
    }
}

impl ShimVariables {
    pub fn set(&self, variable: ShimVariable, value: i64) -> std::io::Result<()> {
        self.0.write_all_at(&value.to_ne_bytes(), variable as u64 * VARIABLE_BYTES)
    }

    pub fn get(&self, variable: ShimVariable) -> std::io::Result<i64> {
        let mut bytes = [0; VARIABLE_BYTES as usize];
        self.0.read_exact_at(&mut bytes, variable as u64 * VARIABLE_BYTES)?;
        Ok(i64::from_ne_bytes(bytes))
    }
}
