//! Deletes backups, and the files that no other backup needs.
//!
//! Any command may pause at any step, and a DELETE may land late, so there is no lock and no timeout. As in Dekker's
//! algorithm, each side writes its list before it reads the other's: a backup what it needs, and a deletion what it
//! may delete. So the deletion spares those objects, or the backup takes another
//! [`Shelf`]. See journal/deleting-backups.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use bytes::Bytes;
use tidemark_client::Error;
use tidemark_env::Env;
use tidemark_protocol::{Name, PartitionId};
use tidemark_tree::SnapshotImage;

use crate::bucket::{BackupBucket, catalog_path, job_folder, parse_catalog};
use crate::catalog::Catalog;
use crate::job_snapshot::for_all;
use crate::object_list::ObjectList;
use crate::shelf::Shelf;

/// What a deletion has done.
#[derive(Debug, Default)]
pub struct Deleted {
    /// The files that no other backup needed.
    pub files: u64,
    /// Their size.
    pub size_bytes: u64,
    /// The backups that are being made, or were left unfinished. They keep their files.
    pub unfinished: BTreeSet<String>,
}

/// What the backups of a job need, finished or not.
#[derive(Default)]
struct Needs {
    objects: BTreeSet<String>,
    unfinished: BTreeSet<String>,
    /// The lists of backups that have been deleted.
    void_lists: Vec<String>,
}

impl BackupBucket {
    /// Finds a shelf for each of the `images`, and keeps their objects there from every deletion but that of `name`,
    /// which has had this `catalog`.
    pub(crate) async fn reserve(
        &self,
        (job, name): (&Name, &Name),
        catalog: &Catalog,
        images: &BTreeMap<PartitionId, SnapshotImage>,
    ) -> Result<BTreeMap<PartitionId, Shelf>, Error> {
        let doomed = self.doomed(job).await?;
        let (mut shelves, mut needed) = (BTreeMap::new(), ObjectList(BTreeSet::new()));
        for (partition, image) in images {
            let number = catalog.shelf_of(partition).unwrap_or(0);
            let mut shelf = Shelf { partition: partition.clone(), number };
            while shelf.objects(image).iter().any(|it| doomed.contains(it)) {
                shelf.number += 1;
            }
            needed.0.extend(shelf.objects(image));
            shelves.insert(partition.clone(), shelf);
        }
        let (folder, mark) = (job_folder(job, "needs"), catalog.mark);
        let path = format!("{folder}/{name}/{mark}-{:016x}", needed.checksum());
        self.update(&path, |_| Ok(needed.bytes())).await?;
        match self.doomed(job).await?.is_disjoint(&needed.0) {
            true => Ok(shelves),
            false => Err(Error::Retry(
                "another command has just begun to delete objects that this backup needs".into(),
            )),
        }
    }

    /// The objects that a deletion may yet remove, even if it has ended.
    async fn doomed(&self, job: &Name) -> Result<BTreeSet<String>, Error> {
        let mut doomed = BTreeSet::new();
        for path in self.list(&job_folder(job, "deleting")).await?.into_keys() {
            doomed.extend(ObjectList::read(self, &path).await?.0);
        }
        Ok(doomed)
    }

    /// How the bucket names a backup that is finished, unfinished or deleted. An id may lack its leading zeros.
    pub async fn find(&self, job: &Name, name: &Name) -> Result<Option<Name>, Error> {
        let id = name.as_str().parse::<tidemark_protocol::SnapshotId>().ok();
        for name in [name.clone()].into_iter().chain(id.and_then(|it| it.to_string().parse().ok()))
        {
            let lists = self.list(&format!("{}/{name}", job_folder(job, "needs"))).await?;
            if !lists.is_empty() || self.get(&catalog_path(job, &name)).await?.is_some() {
                return Ok(Some(name));
            }
        }
        Ok(None)
    }

    /// Deletes these backups, finished or not, and then every file of the job that no other backup needs. A command
    /// that is making one of them fails. After an error, call it again.
    pub async fn delete(&self, env: &Env, job: &Name, names: &[Name]) -> Result<Deleted, Error> {
        for name in names {
            self.give_mark(&catalog_path(job, name), env.random().max(1)).await?;
        }
        let mut found = self.list(&job_folder(job, "files")).await?;
        found.extend(self.list(&job_folder(job, "images")).await?);
        let before = self.needs(job).await?;
        found.retain(|path, _| !before.objects.contains(path));

        let list = format!("{}/{:016x}", job_folder(job, "deleting"), env.random());
        let candidates = ObjectList(found.keys().cloned().collect()).bytes();
        self.update(&list, |_| Ok(candidates.clone())).await?;
        let mut doubted = ObjectList(BTreeSet::new());
        let swept = async {
            let needs = self.needs(job).await?;
            found.retain(|path, _| !needs.objects.contains(path));
            self.remove(&Vec::from_iter(found.keys().cloned()), &mut doubted.0).await?;
            Ok::<_, Error>(needs)
        };
        let needs = swept.await;
        // A bucket that refuses deletes may still take this.
        self.update(&list, |_| Ok(doubted.bytes())).await?;
        let mut needs = needs?;
        needs.void_lists.extend(doubted.0.is_empty().then_some(list));
        // No path of these is ever used again.
        self.remove(&needs.void_lists, &mut BTreeSet::new()).await?;
        found.retain(|path, _| path.starts_with(&job_folder(job, "files")));
        let (files, size_bytes) = (found.len() as u64, found.values().sum());
        Ok(Deleted { files, size_bytes, unfinished: needs.unfinished })
    }

    /// Empties a catalog. It is not removed, since a late DELETE could take a later backup of that name.
    async fn give_mark(&self, path: &str, mark: u64) -> Result<(), Error> {
        let first = OnceLock::new();
        let empty = |stored: Option<Bytes>| {
            let found = parse_catalog(path, stored.clone()).ok().map(|it| it.mark);
            // Any new mark has deleted it. To write this one again would bring a void list back.
            let is_done = *first.get_or_init(|| found) != found && found.is_some();
            let emptied = || Catalog { mark, ..Catalog::default() }.text().into();
            Ok(stored.filter(|_| is_done).unwrap_or_else(emptied))
        };
        self.update(path, empty).await
    }

    async fn needs(&self, job: &Name) -> Result<Needs, Error> {
        // These come first: a list is void only if its mark was the catalog's before, and is no longer.
        let lists = self.list(&job_folder(job, "needs")).await?;
        let (catalogs, mut needs) = (self.catalogs(job).await?, Needs::default());
        for path in lists.into_keys() {
            let mut parts = path.rsplit('/');
            let (file, name) = (parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
            let catalog =
                catalogs.get(name).map(Result::as_ref).transpose().map_err(Error::clone)?;
            if file.starts_with(&format!("{}-", catalog.map_or(0, |it| it.mark))) {
                needs.objects.extend(ObjectList::read(self, &path).await?.0);
                needs.unfinished.extend(catalog.is_none_or(Catalog::is_empty).then(|| name.into()));
            } else {
                needs.void_lists.push(path);
            }
        }
        // An earlier version's backups have no list.
        for (name, catalog) in catalogs {
            let (name, catalog) = (Name::new(&name)?, catalog?);
            let read =
                async |(shelf, id): (Shelf, _)| Ok(shelf.objects(&self.image(&shelf, id).await?));
            match for_all(catalog.images().map(read).collect()).await {
                Ok(objects) => needs.objects.extend(objects.into_iter().flatten()),
                // Another command has deleted it, and a later backup of that name has a list.
                Err(_) if self.catalog(job, &name).await?.mark != catalog.mark => {}
                Err(Error::Corrupt(why)) => {
                    return Err(Error::Corrupt(format!(
                        "{why}. So backup {name} may need any file: make it again, or delete it too"
                    )));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(needs)
    }
}
