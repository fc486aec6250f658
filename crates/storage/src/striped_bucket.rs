//! One bucket made of several, for when a single server would be the bottleneck.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidemark_env::Env;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Bucket, Condition, Error, Listed, Object, OnBody, ProbeError, Storage, Swap, Tag, TooLarge,
    Visitor,
};

const FOLDER: &str = "stripes";
/// In each stripe: `CLUSTER stripe 2 of 3`.
const MARKER: &str = "stripes/place";
/// In each stripe, once every stripe has its marker. From then on an empty bucket is not a new
/// stripe but a lost one, whose objects must not read as absent.
const COMPLETE: &str = "stripes/complete";

/// Spreads objects over buckets by the hash of their paths.
pub struct Striped {
    stripes: Vec<Arc<dyn Bucket>>,
}

impl Striped {
    /// Joins one or more buckets. They must be new, or those of one cluster in their first order,
    /// since any other list would look for objects in the wrong place. Their addresses may change.
    pub async fn join(env: &Env, stripes: Vec<Arc<dyn Bucket>>) -> Result<Self, ProbeError> {
        assert!(!stripes.is_empty());
        let each: Vec<_> =
            stripes.iter().map(|stripe| Storage::new(env.clone(), stripe.clone())).collect();
        // In this order, so that a node that is marking them now does not look like a loss.
        let complete = try_join_all(each.iter().map(|stripe| read(stripe, COMPLETE))).await?;
        let mut markers = try_join_all(each.iter().map(|stripe| read(stripe, MARKER))).await?;
        check(&markers)?;
        while let Some(index) = markers.iter().position(Option::is_none) {
            if complete.iter().any(Option::is_some) {
                let lost = format!("bucket {} of the list is not one of them", index + 1);
                return Err(ProbeError::Mismatch(lost));
            }
            each[index].probe().await?;
            let cluster = cluster_of(&markers).map_or_else(|| env.random().to_string(), Into::into);
            let wanted = marker(&cluster, index, markers.len());
            markers[index] = match each[index].swap(MARKER, None, wanted.clone().into()).await? {
                Swap::Won(_) => Some(wanted),
                Swap::Lost(found) => found.map(text),
            };
            check(&markers)?;
        }
        if complete.contains(&None) {
            try_join_all(each.iter().map(|stripe| stripe.put(COMPLETE, Bytes::new()))).await?;
        }
        Ok(Self { stripes })
    }

    /// As [`Striped::join`], but writes nothing. `None` unless a cluster has been made in them.
    pub async fn find(
        env: &Env,
        stripes: Vec<Arc<dyn Bucket>>,
    ) -> Result<Option<Self>, ProbeError> {
        let each: Vec<_> =
            stripes.iter().map(|stripe| Storage::new(env.clone(), stripe.clone())).collect();
        let markers = try_join_all(each.iter().map(|stripe| read(stripe, MARKER))).await?;
        check(&markers)?;
        // So that a command names a missing right at once, and does not take it for an outage later.
        try_join_all(each.iter().map(|stripe| stripe.list(FOLDER))).await?;
        Ok((!markers.is_empty() && !markers.contains(&None)).then_some(Self { stripes }))
    }

    fn index_of(&self, path: &str) -> usize {
        stripe_of(path, self.stripes.len())
    }
}

impl Storage {
    /// How many buckets its objects are spread over.
    pub fn stripe_count(&self) -> usize {
        self.bucket.stripe_count()
    }

    /// The number of the bucket that has `path`.
    pub fn stripe_of(&self, path: &str) -> usize {
        stripe_of(path, self.limiters.len())
    }

    /// Whether a request to that stripe has failed since it last answered one.
    pub fn is_stripe_failing(&self, stripe: usize) -> bool {
        self.limiters[stripe].is_failing()
    }

    /// `name` with the first suffix that puts it in that stripe.
    pub fn path_in_stripe(&self, name: &str, stripe: usize) -> String {
        let count = self.stripe_count();
        assert!(stripe < count);
        let mut paths = (0u64..).map(|suffix| format!("{name}-{suffix}"));
        paths.find(|path| stripe_of(path, count) == stripe).expect("the suffixes do not end")
    }
}

fn stripe_of(path: &str, count: usize) -> usize {
    (xxh3_64(path.as_bytes()) % count as u64) as usize
}

async fn read(stripe: &Storage, path: &str) -> Result<Option<String>, Error> {
    match stripe.get(path).await {
        Err(Error::NotFound) => Ok(None),
        other => other.map(text).map(Some),
    }
}

fn text(object: Object) -> String {
    String::from_utf8_lossy(&object.bytes).into_owned()
}

fn marker(cluster: &str, index: usize, count: usize) -> String {
    format!("{cluster} stripe {} of {count}", index + 1)
}

fn cluster_of(markers: &[Option<String>]) -> Option<&str> {
    markers.iter().flatten().next()?.split(' ').next()
}

fn check(markers: &[Option<String>]) -> Result<(), ProbeError> {
    let cluster = cluster_of(markers).unwrap_or_default();
    for (index, found) in markers.iter().enumerate() {
        let wanted = marker(cluster, index, markers.len());
        if let Some(found) = found.as_ref().filter(|found| **found != wanted) {
            let which = format!("{MARKER} should say \"{wanted}\", and says \"{found:.80}\"");
            return Err(ProbeError::Mismatch(which));
        }
    }
    Ok(())
}

#[async_trait]
impl Bucket for Striped {
    async fn get(&self, path: &str, unless: Option<&Tag>) -> Result<Object, Error> {
        self.stripes[self.index_of(path)].get(path, unless).await
    }

    async fn get_within(
        &self,
        path: &str,
        max_bytes: u64,
    ) -> Result<Result<Object, TooLarge>, Error> {
        self.stripes[self.index_of(path)].get_within(path, max_bytes).await
    }

    async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.stripes[self.index_of(path)].get_range(path, range).await
    }

    async fn download(
        &self,
        path: &str,
        range: Range<u64>,
        on_body: OnBody,
    ) -> Result<Bytes, Error> {
        self.stripes[self.index_of(path)].download(path, range, on_body).await
    }

    async fn put(&self, path: &str, bytes: Bytes, condition: Condition<'_>) -> Result<Tag, Error> {
        self.stripes[self.index_of(path)].put(path, bytes, condition).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, Error> {
        let each = try_join_all(self.stripes.iter().map(|stripe| stripe.list(prefix))).await?;
        let mut listed: Vec<_> = each.into_iter().flatten().collect();
        listed.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(listed)
    }

    async fn list_stripe(&self, prefix: &str, stripe: usize) -> Result<Vec<Listed>, Error> {
        self.stripes[stripe].list(prefix).await
    }

    async fn walk(&self, prefix: &str, visit: Visitor) -> Result<(), Error> {
        let each = self.stripes.iter().map(|stripe| stripe.walk(prefix, visit.clone()));
        try_join_all(each).await.map(drop)
    }

    async fn delete(&self, paths: &[String]) -> Result<(), Error> {
        let mut shares = vec![Vec::new(); self.stripes.len()];
        for path in paths {
            shares[self.index_of(path)].push(path.clone());
        }
        let asked = self.stripes.iter().zip(&shares).filter(|(_, share)| !share.is_empty());
        join_all(asked.map(|(stripe, share)| stripe.delete(share))).await.into_iter().collect()
    }

    fn stripe_count(&self) -> usize {
        self.stripes.len()
    }

    fn write_interval(&self) -> Duration {
        self.stripes.iter().map(|stripe| stripe.write_interval()).max().unwrap_or_default()
    }
}
