//! A writer without a cluster is its own planner.

use futures::future::try_join_all;
use tidemark_env::Env;
use tidemark_storage::Storage;

use crate::error::Error;
use crate::folder::{Outline, authors, register};
use crate::mirror::Mirrors;
use crate::names::Author;
use crate::roster::{Assignment, Roster, Source};
use crate::seal::seal;

/// Seals everyone who has a bundle, and gives all slots to a new member. Two calls must not overlap.
pub(crate) async fn take_over(
    env: &Env,
    storage: &Storage,
    mirrors: &Mirrors,
) -> Result<(Author, Roster), Error> {
    let earlier = authors(storage).await?;
    let seal_and_read = async |&author| {
        seal(storage, author).await?;
        let Outline { head, unreadable } = mirrors.outline(author).await?;
        unreadable.map_or(Ok(head.map(|head| head.index)), |(_, error)| Err(error))
    };
    let heads = try_join_all(earlier.iter().map(seal_and_read)).await?;
    let terms = heads.iter().flatten().flat_map(|index| index.terms.values().copied());
    let term = terms.chain(earlier.iter().map(|author| author.born)).max().unwrap_or(0) + 1;
    let count = heads.iter().flatten().map(|index| index.slot_count).fold(1, u32::max);
    let primary = Author { born: term, random: env.random() };
    register(storage, primary).await?;
    let source = |author| {
        let mut source = Source::new(author);
        (0..count).for_each(|slot| source.add(slot));
        source
    };
    let slots = vec![Assignment { primary, term, is_releasing: false }; count as usize];
    Ok((
        primary,
        Roster { slots, sources: earlier.into_iter().map(source).collect(), is_migrated: false },
    ))
}
