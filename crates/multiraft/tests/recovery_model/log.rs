//! Logs, votes and memberships: what a replica keeps on its disk.

/// A replica's identity. None is ever used twice.
pub type Id = u8;

/// A set of replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u8);

impl Set {
    pub const NONE: Self = Self(0);

    pub fn of(ids: impl IntoIterator<Item = Id>) -> Self {
        ids.into_iter().fold(Self::NONE, Self::with)
    }

    pub fn with(self, id: Id) -> Self {
        Self(self.0 | 1 << id)
    }

    pub fn without(self, id: Id) -> Self {
        Self(self.0 & !(1 << id))
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn minus(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn among(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn has(self, id: Id) -> bool {
        self.0 >> id & 1 == 1
    }

    pub fn covers(self, other: Self) -> bool {
        other.minus(self) == Self::NONE
    }

    pub fn is_majority_of(self, voters: Self) -> bool {
        2 * (self.0 & voters.0).count_ones() > voters.len()
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn iter(self) -> impl Iterator<Item = Id> {
        (0..8 - self.0.leading_zeros() as Id).filter(move |&id| self.has(id))
    }
}

/// Joint while `old` and `new` differ. The default has no quorum: it is a blank log's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Membership {
    pub old: Set,
    pub new: Set,
    pub learners: Set,
    /// The members that are sent nothing.
    pub absent: Set,
    /// Those of them that a recovery need not ask.
    pub excused: Set,
}

impl Membership {
    pub fn uniform(voters: Set, learners: Set) -> Self {
        Self { old: voters, new: voters, learners, ..Self::default() }
    }

    pub fn with_all_present(self) -> Self {
        Self { absent: Set::NONE, excused: Set::NONE, ..self }
    }

    pub fn is_joint(self) -> bool {
        self.old != self.new
    }

    pub fn voters(self) -> Set {
        self.old.union(self.new)
    }

    pub fn members(self) -> Set {
        self.voters().union(self.learners)
    }

    pub fn is_quorum(self, set: Set) -> bool {
        set.is_majority_of(self.old) && set.is_majority_of(self.new)
    }
}

/// The end of a log, ordered by term and then by length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub term: u8,
    pub len: u8,
}

/// An entry has no payload: with one leader a term, its term and index identify it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub membership: Option<Membership>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log(pub Vec<Entry>);

impl Log {
    pub fn len(&self) -> u8 {
        self.0.len() as u8
    }

    pub fn prefix(&self, len: u8) -> Self {
        Self(self.0[..len.into()].to_vec())
    }

    pub fn position_at(&self, len: u8) -> Position {
        Position { term: self.0[..len.into()].last().map_or(0, |entry| entry.term), len }
    }

    pub fn position(&self) -> Position {
        self.position_at(self.len())
    }

    /// Whether it has this very entry.
    pub fn has(&self, entry: Position) -> bool {
        entry.len <= self.len() && self.position_at(entry.len) == entry
    }

    /// How many entries the two logs share.
    pub fn common(&self, other: &Self) -> u8 {
        self.0.iter().zip(&other.0).take_while(|(ours, theirs)| ours == theirs).count() as u8
    }

    /// Each membership with the length of the log that ends in it, newest first.
    pub fn memberships(&self) -> impl Iterator<Item = (u8, Membership)> {
        self.0
            .iter()
            .enumerate()
            .rev()
            .filter_map(|(index, entry)| Some((index as u8 + 1, entry.membership?)))
    }

    /// The membership in force: the newest, committed or not.
    pub fn membership(&self) -> Membership {
        self.memberships().next().unwrap_or_default().1
    }

    pub fn previous_membership(&self) -> Membership {
        self.memberships().nth(1).unwrap_or_default().1
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Vote {
    pub term: u8,
    pub choice: Choice,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Choice {
    /// Spent on no replica, as `Vote::new(term, 0)` is in `openraft`.
    #[default]
    Nobody,
    For(Id),
    /// Still to be cast. Only a broken rule leaves a vote so.
    Open,
}

impl Vote {
    pub fn is_at_least(self, other: Self) -> bool {
        self.term > other.term || self == other || (self.term == other.term && other.choice == Choice::Open)
    }
}

/// Votes and truncations are durable at once; entries past `synced` are not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub vote: Vote,
    pub log: Log,
    pub synced: u8,
}

impl Disk {
    pub fn synced_position(&self) -> Position {
        self.log.position_at(self.synced)
    }

    /// What a power cut would leave.
    pub fn durable(&self) -> Self {
        Self { vote: self.vote, log: self.log.prefix(self.synced), synced: self.synced }
    }
}
