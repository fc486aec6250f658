//! Who goes next, wherever work waits for a share of something. No I/O, no clock and no lock.
//!
//! It has three levels. The most urgent [`Class`] goes first. Within it, the user that has been charged least does,
//! which is usually a job. Within that, the task that has been charged least does. The last two are start-time
//! fair queueing: whoever is away saves nothing up, but then goes before all that are busy.

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_env::Class;

use crate::FairShare;

/// While users compete, each may hold as much as it leaves free. So a newcomer's request for half fits at once.
const HEADROOM: FairShare = FairShare::new(1);
/// Backlogs leave this part of the permits to light work.
pub(crate) const LIGHT_PART: u64 = 4;

/// What a piece of work asks for, and for whom.
#[derive(Clone, Debug)]
pub struct Claim<K> {
    /// How urgent it is.
    pub class: Class,
    /// `None` is for housekeeping, which takes turns as one more user, but for which no permits are kept free.
    pub user: Option<K>,
    /// One of the user's.
    pub task: u32,
    /// What it holds while it runs.
    pub permits: u64,
    /// What its user and its task are charged.
    pub cost: u64,
    /// The part of that which its task is not charged.
    pub discount: u64,
    /// The memory that it holds while it waits.
    pub size_bytes: u64,
}

/// What waits already, beside a new claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ahead {
    /// The cost of its task's claims.
    pub task_cost: u64,
    /// The size of its user's claims.
    pub user_bytes: u64,
    /// How many tasks have claims, of all users.
    pub tasks: usize,
}

/// Each waiting claim has a `W`, by which its owner is told.
pub(crate) struct Order<K, W> {
    capacity: u64,
    pub free: u64,
    /// What the last user to enter had been charged by then. No user's count is lower.
    virtual_time: u64,
    arrivals: u64,
    /// Empty once the queue has been idle.
    users: BTreeMap<Option<K>, User<W>>,
    is_contested: bool,
}

/// A claim's class, what its task had been charged before it, and its number.
type Rank = (Class, u64, u64);

struct User<W> {
    charged: u64,
    held: Arc<AtomicU64>,
    /// As [`Order::virtual_time`], among its tasks.
    task_time: u64,
    tasks: BTreeMap<u32, Task>,
    /// Tasks that owe nothing are forgotten once there are this many.
    most_tasks: usize,
    waiters: BTreeMap<Rank, Waiter<W>>,
    waiting_bytes: u64,
    waiting_tasks: usize,
}

#[derive(Default)]
struct Task {
    charged: u64,
    waiters: usize,
    waiting_cost: u64,
}

struct Waiter<W> {
    task: u32,
    permits: u64,
    cost: u64,
    size_bytes: u64,
    wake: W,
}

/// A claim whose turn has come.
pub(crate) struct Entered<W> {
    pub wake: W,
    pub permits: u64,
    /// Counts what its user holds.
    pub held: Arc<AtomicU64>,
}

impl<K> Claim<K> {
    /// For work that knows no tasks, and costs its `permits`.
    pub fn new(class: Class, user: Option<K>, permits: u64) -> Self {
        Self { class, user, task: 0, permits, cost: permits, discount: 0, size_bytes: 0 }
    }
}

/// How many of `free` permits, out of `capacity`, work of `class` may take. One that is alone may take all.
pub(crate) fn usable(class: Class, free: u64, capacity: u64) -> u64 {
    match class == Class::Backlog && free < capacity {
        true => free.saturating_sub(capacity / LIGHT_PART),
        false => free,
    }
}

impl<K: Ord, W> Order<K, W> {
    /// None of its permits is free yet.
    pub fn new(capacity: u64) -> Self {
        let users = BTreeMap::new();
        Self { capacity, free: 0, virtual_time: 0, arrivals: 0, users, is_contested: false }
    }

    /// The permits that work of `class` could take without passing any that is as urgent.
    pub fn available(&self, class: Class) -> u64 {
        let mut firsts = self.users.values().filter_map(|user| user.waiters.keys().next());
        match firsts.any(|&(other, ..)| other <= class) {
            true => 0,
            false => usable(class, self.free, self.capacity),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.users.values().all(|user| user.waiters.is_empty())
    }

    /// Forgets all charges.
    pub fn reset(&mut self) {
        self.users.clear();
        self.is_contested = false;
    }

    pub fn push(&mut self, claim: Claim<K>, wake: W) -> Ahead {
        let Claim { class, user, task, permits, cost, discount, size_bytes } = claim;
        let is_rival = |other: &Option<K>| user.is_some() && other.is_some() && *other != user;
        self.is_contested |= self.users.keys().any(is_rival);
        self.arrivals += 1;
        let (arrival, permits) = (self.arrivals, permits.min(self.capacity));
        let ahead = self.ahead(&user, task);
        let user = self.user(user);
        let own = user.task(task);
        let start = own.charged;
        (own.charged, own.waiting_cost) = (start + cost - discount, own.waiting_cost + cost);
        own.waiters += 1;
        user.waiting_tasks += usize::from(own.waiters == 1);
        user.waiting_bytes += size_bytes;
        let waiter = Waiter { task, permits, cost, size_bytes, wake };
        user.waiters.insert((class, start, arrival), waiter);
        ahead
    }

    pub fn ahead(&self, user: &Option<K>, task: u32) -> Ahead {
        let user = self.users.get(user);
        Ahead {
            task_cost: user.and_then(|it| it.tasks.get(&task)).map_or(0, |it| it.waiting_cost),
            user_bytes: user.map_or(0, |it| it.waiting_bytes),
            tasks: self.users.values().map(|user| user.waiting_tasks).sum(),
        }
    }

    /// Gives the claim whose turn it is its permits, if they are free. Those that are `gone` are passed over.
    pub fn pop(&mut self, is_gone: impl Fn(&W) -> bool) -> Option<Entered<W>> {
        self.users.retain(|_, user| {
            while user.first().is_some_and(|(_, first)| is_gone(&first.wake)) {
                user.pop();
            }
            !user.waiters.is_empty()
                || user.charged > self.virtual_time
                || user.held.load(Relaxed) > 0
        });
        let may_have = |held: u64, more: u64| {
            !self.is_contested
                || held == 0
                || held + more <= HEADROOM.limit(self.free.saturating_sub(more))
        };
        let ranked = self.users.values_mut().filter_map(|user| {
            let (&(class, _, arrival), &Waiter { permits, .. }) = user.first()?;
            may_have(user.held.load(Relaxed), permits).then_some((
                (class, user.charged, arrival),
                permits,
                user,
            ))
        });
        let ((class, ..), permits, user) = ranked.min_by_key(|&(rank, ..)| rank)?;
        if permits > usable(class, self.free, self.capacity) {
            return None;
        }
        let (start, Waiter { cost, wake, .. }) = user.pop()?;
        user.task_time = user.task_time.max(start);
        self.virtual_time = self.virtual_time.max(user.charged);
        user.charged = self.virtual_time + cost;
        user.held.fetch_add(permits, Relaxed);
        self.free -= permits;
        Some(Entered { wake, permits, held: user.held.clone() })
    }

    pub fn charge(&mut self, user: K, cost: u64) {
        self.user(Some(user)).charged += cost;
    }

    /// Whether a task is within its share, and so may do work of `cost` without queueing. It is charged then.
    ///
    /// Its share is what each of the user's tasks that wait gets, and `burst` more. While none waits, it has no limit.
    pub fn try_pass<Q>(&mut self, (user, task): (&Q, u32), cost: u64, burst: u64) -> bool
    where
        K: Borrow<Q>,
        Q: Eq + ?Sized,
    {
        let is_own = |key: &Option<K>| key.as_ref().is_some_and(|key| key.borrow() == user);
        let own = self.users.iter_mut().find(|(key, it)| is_own(key) && !it.waiters.is_empty());
        let Some((_, user)) = own else { return true };
        let (most, task) = (user.task_time + burst, user.task(task));
        let may_pass = task.waiters == 0 && task.charged + cost <= most;
        task.charged += if may_pass { cost } else { 0 };
        may_pass
    }

    fn user(&mut self, user: Option<K>) -> &mut User<W> {
        self.users.entry(user).or_insert_with(|| User {
            charged: self.virtual_time,
            held: Arc::default(),
            task_time: 0,
            tasks: BTreeMap::new(),
            most_tasks: 0,
            waiters: BTreeMap::new(),
            waiting_bytes: 0,
            waiting_tasks: 0,
        })
    }
}

impl<W> User<W> {
    fn first(&self) -> Option<(&Rank, &Waiter<W>)> {
        self.waiters.first_key_value()
    }

    /// Takes the first, with what its task had been charged before it.
    fn pop(&mut self) -> Option<(u64, Waiter<W>)> {
        let ((_, start, _), waiter) = self.waiters.pop_first()?;
        self.waiting_bytes -= waiter.size_bytes;
        let task = self.tasks.get_mut(&waiter.task).expect("a task that waits is kept");
        (task.waiters, task.waiting_cost) = (task.waiters - 1, task.waiting_cost - waiter.cost);
        self.waiting_tasks -= usize::from(task.waiters == 0);
        Some((start, waiter))
    }

    /// It has been charged no less than the last to enter.
    fn task(&mut self, task: u32) -> &mut Task {
        if self.tasks.len() > self.most_tasks {
            self.tasks.retain(|_, task| task.waiters > 0 || task.charged > self.task_time);
            self.most_tasks = 2 * self.tasks.len() + 1;
        }
        let task = self.tasks.entry(task).or_default();
        task.charged = task.charged.max(self.task_time);
        task
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Names = Order<char, char>;

    fn with_free(permits: u64) -> Names {
        Order { free: permits, ..Order::new(permits) }
    }

    /// It is known by the name of its task.
    fn push(order: &mut Names, class: Class, [user, task]: [char; 2], cost: u64) -> Ahead {
        let claim = Claim::new(class, Some(user), 1);
        order.push(Claim { task: task.into(), cost, size_bytes: 10, ..claim }, task)
    }

    /// The next claim runs to its end.
    fn run(order: &mut Names) -> Option<char> {
        let Entered { wake, permits, held } = order.pop(|_| false)?;
        held.fetch_sub(permits, Relaxed);
        order.free += permits;
        Some(wake)
    }

    fn run_all(order: &mut Names) -> String {
        std::iter::from_fn(|| run(order)).collect()
    }

    #[test]
    fn classes_go_in_order_whoever_came_first() {
        let order = &mut with_free(1);
        push(order, Class::Backlog, ['j', 'b'], 1);
        push(order, Class::Upkeep, ['k', 'u'], 1);
        push(order, Class::Light, ['j', 'l'], 1);
        assert_eq!(run_all(order), "lub");
    }

    #[test]
    fn jobs_get_equal_shares_and_so_do_the_tasks_of_each() {
        let order = &mut with_free(1);
        for claimant in [['j', 'a'], ['j', 'b'], ['k', 'x']] {
            (0..4).for_each(|_| _ = push(order, Class::Backlog, claimant, 100));
        }
        assert_eq!(run_all(order), "axbxaxbxabab");
    }

    #[test]
    fn a_discount_raises_a_tasks_share_but_not_its_jobs() {
        let order = &mut with_free(1);
        for (user, task, discount) in [('j', 'a', 0), ('j', 'd', 75), ('k', 'x', 0)] {
            let claim = Claim { task: task.into(), ..Claim::new(Class::Backlog, Some(user), 1) };
            (0..100).for_each(|_| _ = order.push(Claim { cost: 100, discount, ..claim }, task));
        }
        let first = &run_all(order)[..100];
        assert_eq!(['a', 'd', 'x'].map(|task| first.matches(task).count()), [10, 40, 50]);
    }

    #[test]
    fn a_task_that_has_had_little_passes_all_that_are_behind() {
        let order = &mut with_free(1);
        for task in "abc".repeat(50).chars() {
            push(order, Class::Backlog, ['j', task], 100);
        }
        (0..30).for_each(|_| _ = run(order));
        assert_eq!(push(order, Class::Backlog, ['j', 'l'], 100).task_cost, 0);
        assert_eq!(run(order), Some('l'));
        let ahead = push(order, Class::Backlog, ['j', 'a'], 100);
        assert_eq!(ahead, Ahead { task_cost: 40 * 100, user_bytes: 120 * 10, tasks: 3 });
    }

    #[test]
    fn a_task_passes_the_queue_only_for_as_much_as_each_task_in_it_gets() {
        for (cost_per_round, passed_cost) in [(90, 9000), (300, 10_000)] {
            let (order, mut passed) = (&mut with_free(1), 0);
            "ab".repeat(101).chars().for_each(|it| _ = push(order, Class::Backlog, ['j', it], 100));
            for _ in 0..100 {
                (0..2).for_each(|_| _ = run(order));
                let tries = (0..cost_per_round / 10).map(|_| order.try_pass((&'j', 7), 10, 100));
                passed += 10 * tries.filter(|&has_passed| has_passed).count();
            }
            assert_eq!(passed, passed_cost);
            assert!(!order.try_pass((&'j', 'a'.into()), 1, 1000), "it would pass its own");
            assert!(order.try_pass((&'k', 7), 1000, 100), "another job has no queue");
        }
    }

    #[test]
    fn a_backlog_leaves_a_quarter_to_light_work_unless_one_claim_needs_more() {
        let order = &mut with_free(8);
        (0..9).for_each(|_| _ = push(order, Class::Backlog, ['j', 'b'], 1));
        assert_eq!(std::iter::from_fn(|| order.pop(|_| false)).count(), 6);
        assert_eq!([Class::Light, Class::Backlog].map(|it| order.available(it)), [2, 0]);
        let order = &mut with_free(8);
        order.push(Claim::new(Class::Backlog, Some('j'), 8), 'b');
        assert_eq!(run_all(order), "b");
    }

    #[test]
    fn tasks_that_owe_nothing_are_forgotten() {
        let order = &mut with_free(1);
        for task in 0..10_000 {
            push(order, Class::Backlog, ['j', 'a'], 10);
            assert!(order.try_pass((&'j', 1000 + task), 1, 10));
            push(order, Class::Backlog, ['j', 'a'], 10);
            run(order);
        }
        assert!(order.users[&Some('j')].tasks.len() < 10);
    }
}
