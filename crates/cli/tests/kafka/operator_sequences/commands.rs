//! The operator's side of a sequence: each command, and what its outcome means to the model.

use anyhow::{Result, ensure};
use tidemark_client::{Changelog, Offset, PartitionId};

use super::Sequence;
use super::model::{Place, STORES, SavedCopy, partitions, stores_of, tasks};
use super::site::Ran;

/// Few, so that they are used again. A clone gives the last to a snapshot of its own.
const NAMES: [&str; 3] = ["one", "two", "origin"];
pub const FOLDERS: [&str; 3] = ["near", "near", "far"];

impl Sequence<'_> {
    /// Sometimes kills it, and then mostly runs it again.
    async fn attempt(&mut self, args: &str) -> Result<Ran> {
        let (fate, share) = (self.random.u32(..9), self.random.f64());
        if fate < 3 {
            let ran = self.site.run_for(args, Some(share)).await?;
            if fate == 0 || ran.code.is_some() {
                return Ok(ran);
            }
        }
        self.site.run(args).await
    }

    pub fn pick_target(&mut self, job: &str) -> String {
        match self.random.u32(..5) {
            0 => format!("{job}/{}", self.pick(&STORES)),
            1 => self.pick(&partitions(job)).to_string(),
            _ => job.into(),
        }
    }

    /// Mostly one that the job has or had, in the cluster or, if `anywhere`, in a backup too.
    fn pick_place(&mut self, job: &str, anywhere: bool) -> Place {
        let known = self.model.copies.iter().filter(|((place, partition), copy)| {
            partition.task.job.as_str() == job
                && (anywhere || place.folder.is_none())
                && (copy.is_sound || copy.position.is_some())
        });
        let mut places = Vec::from_iter(known.map(|((place, _), _)| *place));
        let folder = Some(self.pick(&FOLDERS)).filter(|_| anywhere && self.random.bool());
        places.push(Place { folder, name: self.pick(&NAMES) });
        self.pick(&places)
    }

    fn source_flag(&self, place: Place) -> String {
        place.folder.map_or(String::new(), |folder| format!(" --from {}", self.site.url(folder)))
    }

    pub async fn create_snapshot(&mut self, job: &str) -> Result<()> {
        let place @ Place { name, .. } = Place { folder: None, name: self.pick(&NAMES) };
        if self.model.copy(place, &partitions(job)[0]).position.is_some() && self.random.bool() {
            self.delete(place, job).await?;
        }
        // Otherwise a store is often behind, and few snapshots are taken.
        for task in tasks(job) {
            if !self.is_in_step(&task).await && self.random.u32(..8) > 0 {
                self.read_task(&task).await?;
            }
        }
        let ran = self.attempt(&format!("snapshot create {job} {name} --timeout 1s")).await?;
        let is_whole = ran.is_ok() && ran.out.contains("in 4 partitions");
        for partition in partitions(job) {
            let possible = &self.model.positions[&partition.task];
            let position = (ran.is_ok() && possible.len() == 1).then_some(possible[0]);
            let is_sound = is_whole && !self.model.may_be_lost.contains(&partition);
            let copy = self.model.copy(place, &partition);
            ensure!(!(copy.is_sound && ran.is_ok()), "{name} of {partition} was replaced");
            if !copy.is_sound {
                *copy = SavedCopy { position, is_sound };
            }
        }
        Ok(())
    }

    pub async fn delete_snapshot(&mut self, job: &str) -> Result<()> {
        let (place, target) = (self.pick_place(job, false), self.pick_target(job));
        self.delete(place, &target).await
    }

    async fn delete(&mut self, place: Place, target: &str) -> Result<()> {
        for partition in partitions(target) {
            self.model.copy(place, &partition).is_sound = false;
        }
        self.attempt(&format!("snapshot delete {target} {} --yes", place.name)).await.map(drop)
    }

    pub async fn scan_snapshot(&mut self, job: &str) -> Result<()> {
        let place = self.pick_place(job, false);
        for partition in partitions(job) {
            let args = format!("scan {partition} --snapshot {}", place.name);
            let ran = match self.model.copy(place, &partition).is_sound {
                true => self.site.succeed(&args).await?,
                false => self.site.run(&args).await?,
            };
            if ran.is_ok() {
                self.model.check_copy(place, &partition, &ran.rows())?;
            }
        }
        Ok(())
    }

    pub async fn back_up(&mut self, job: &str) -> Result<()> {
        let (from, target) = (self.pick_place(job, false), self.pick_target(job));
        let folder = self.pick(&FOLDERS);
        let args = format!("backup {target} {} --to {}", from.name, self.site.url(folder));
        let mut ran = self.attempt(&args).await?;
        let is_taken = ran.err.contains("a backup of another snapshot");
        if ran.has_tried() && !is_taken && self.model.is_sound(from, job) {
            ran = self.site.insist(&args, ran).await?;
        }
        let partitions = partitions(&target);
        // A snapshot has no partition that was absent when it was taken.
        if !ran.is_ok() || !ran.out.contains(&format!("in {} partition", partitions.len())) {
            return Ok(());
        }
        for partition in partitions {
            let position = self.model.copy(from, &partition).position;
            let copy = self.model.copy(Place { folder: Some(folder), ..from }, &partition);
            let is_same = copy.position.zip(position).is_none_or(|(old, new)| old == new);
            ensure!(is_same, "the backup {} of {partition} was replaced", from.name);
            *copy = SavedCopy { position: copy.position.or(position), is_sound: true };
        }
        Ok(())
    }

    pub async fn restore(&mut self, job: &str) -> Result<()> {
        let (place, target) = (self.pick_place(job, true), self.pick_target(job));
        let mut args = format!("restore {target} {} --yes{}", place.name, self.source_flag(place));
        let mut ran = self.attempt(&args).await?;
        if ran.err.contains("--drop-corrupt") {
            args += " --drop-corrupt";
            ran = self.attempt(&args).await?;
        }
        if ran.has_tried() && self.model.is_sound(place, &target) {
            ran = self.site.insist(&args, ran).await?;
        }
        for partition in partitions(&target).iter().filter(|_| ran.is_ok()) {
            let offset = Offset(self.site.client.describe_from_memory(partition).await?.applied);
            if self.log_start(partition).await? <= offset {
                self.model.may_be_lost.remove(partition);
            }
        }
        Ok(())
    }

    pub async fn clone_job(&mut self, job: &str) -> Result<()> {
        let (place, clone) = (self.pick_place(job, true), self.pick(&self.job_names.clone()));
        let args = format!("clone {job} {} {clone}{}", place.name, self.source_flag(place));
        let (ran, origin) = (self.attempt(&args).await?, Place { folder: None, name: "origin" });
        if self.model.ready.contains(&clone) {
            // It may have mended a partition, and must have changed no row.
            for partition in partitions(&clone) {
                let copy = self.model.copy(origin, &partition);
                copy.position = copy.position.filter(|_| copy.is_sound);
            }
            return Ok(());
        }
        if !ran.is_ok() {
            return self.open_too_early(&clone).await;
        }
        for (from, task) in tasks(job).iter().zip(tasks(&clone)) {
            let position = self.model.copy(place, &stores_of(from)[0]).position;
            self.model.positions.extend(position.map(|position| (task.clone(), vec![position])));
            for partition in stores_of(&task) {
                *self.model.copy(origin, &partition) = SavedCopy { position, is_sound: true };
            }
        }
        self.model.ready.push(clone.clone());
        self.read_job(&clone).await
    }

    /// Only a Kafka Streams job can be split: `splits` has one. Here it must be refused, and change nothing.
    pub async fn split_job(&mut self, job: &str) -> Result<()> {
        let (place, new) = (self.pick_place(job, false), format!("{job}-halves"));
        let ran = self.attempt(&format!("split {job} {} {new}", place.name)).await?;
        ensure!(!matches!(ran.code, Some(0 | 2)), "it was not refused: {}", ran.err);
        let made = self.site.client.partitions(&new.parse()?).await?;
        ensure!(made.is_empty(), "a split that was refused has made {made:?}");
        Ok(())
    }

    pub async fn drop_stores(&mut self, job: &str) -> Result<()> {
        let (target, snapshots) = (self.pick_target(job), self.pick(&["keep", "keep", "delete"]));
        let ran = self.attempt(&format!("drop {target} --yes --snapshots {snapshots}")).await?;
        for partition in partitions(&target) {
            if snapshots == "delete" {
                self.model.doubt_copies(None, &partition);
            }
            if self.log_start(&partition).await? > Offset::ZERO {
                self.model.may_be_lost.insert(partition);
            } else if ran.is_ok() {
                self.model.may_be_lost.remove(&partition);
            }
        }
        Ok(())
    }

    pub async fn rebuild(&mut self, job: &str) -> Result<()> {
        let partition = self.pick(&partitions(job));
        let settings = self.pick(&["", " --retention 0s --prefix-bytes 0"]);
        if self.attempt(&format!("rebuild {partition}{settings}")).await?.is_ok() {
            self.model.may_be_lost.remove(&partition);
        }
        Ok(())
    }

    pub async fn verify(&mut self, job: &str) -> Result<()> {
        let ran = self.attempt(&format!("verify {job} --timeout 1s")).await?;
        ensure!(!ran.out.contains("differ"), "{}", ran.out);
        Ok(())
    }

    /// Each into a partition that has nothing left.
    pub async fn restore_every_backup(&mut self) -> Result<()> {
        self.owners.clear();
        for ((place, partition), copy) in self.model.copies.clone() {
            if place.folder.is_some() && copy.is_sound {
                self.site.run(&format!("drop {partition} --yes --snapshots delete")).await?;
                let from = self.source_flag(place);
                self.site
                    .succeed(&format!("restore {partition} {} --yes{from}", place.name))
                    .await?;
                let rows = self.site.succeed(&format!("scan {partition}")).await?.rows();
                self.model.check_copy(place, &partition, &rows)?;
            }
        }
        Ok(())
    }

    async fn log_start(&self, partition: &PartitionId) -> Result<Offset> {
        Ok(self.site.world.log.extent(partition).await?.intact_from)
    }
}
