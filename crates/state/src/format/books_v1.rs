//! Sums and counts, as version 1 stores them in lanes and shards.

use std::collections::BTreeMap;

use dap::{Bucket, Time};
use serde::{Deserialize, Serialize};
use verify::Tally;

use super::{Checkpoint, Format};
use crate::{
    Closed, TaskKey,
    books::{Account, Book, Books, Counts},
    shard::Accounts,
};

#[derive(Serialize, Deserialize)]
pub struct BooksV1 {
    tasks: BTreeMap<TaskKey, BookV1>,
    watermark: Option<Time>,
}

#[derive(Serialize, Deserialize)]
struct BookV1 {
    closed: Closed,
    accounts: BTreeMap<Bucket, (Counts, Tally)>,
}

impl From<&Books> for BooksV1 {
    fn from(books: &Books) -> Self {
        let account = |(&bucket, one): (&Bucket, &Account)| (bucket, (one.counts.clone(), one.tally.clone()));
        let book = |(&task, book): (&TaskKey, &Book)| {
            let accounts = book.accounts.iter().map(account).collect();
            (task, BookV1 { closed: book.closed.clone(), accounts })
        };
        Self { tasks: books.tasks.iter().map(book).collect(), watermark: books.watermark }
    }
}

impl From<BooksV1> for Books {
    fn from(BooksV1 { tasks, watermark }: BooksV1) -> Self {
        let account = |(bucket, (counts, tally))| (bucket, Account { counts, tally });
        let book = |(task, BookV1 { closed, accounts })| {
            (task, Book { closed, accounts: accounts.into_iter().map(account).collect() })
        };
        Self {
            format: Format::V1,
            tasks: tasks.into_iter().map(book).collect(),
            watermark,
            ..Self::default()
        }
    }
}

impl Checkpoint for Accounts {
    type V1 = BooksV1;

    fn format(&self) -> Format {
        self.0.format
    }

    fn to_v1(&self) -> BooksV1 {
        (&self.0).into()
    }

    fn from_v1(stored: BooksV1) -> Self {
        Self(stored.into())
    }
}
