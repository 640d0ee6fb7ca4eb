//! The bound on the memory and the disk that the sums of long vectors can take.

use dap::{Role, Task, TaskId, Vdaf};
use splitsum_state::{Format, control::*};

use crate::fixture::*;

#[test]
fn a_histogram_of_100_000_may_have_twenty_open_buckets_or_from_format_8_on_640_and_one_of_10_000_any_number()
{
    for role in [Role::Leader, Role::Helper] {
        for (format, length, hours, is_taken) in [
            (Format::V7, 100_000, 19, true),
            (Format::V7, 100_000, 20, false),
            (Format::V7, 10_000, 1000, true),
            (Format::V8, 100_000, 639, true),
            (Format::V8, 100_000, 640, false),
        ] {
            let mut control = control(role, 1);
            raise(&mut control, format);
            let held = metadata(&control);
            let mut settings = held.settings_of(&held.tasks[&TASK]);
            let vdaf = Vdaf::Histogram { length, chunk_length: 300 };
            settings.task = Task { id: TaskId([2; 32]), name: "long".into(), vdaf, ..settings.task };
            settings.max_report_age_secs = hours * 3600;
            settings.expire_after_secs = TaskSettings::DEFAULT_EXPIRE_AFTER_SECS;
            let refusal =
                control.run(&PutTask { settings, software: Software::Splitsum, how: Put::Add }).err();
            assert_eq!(refusal.is_none(), is_taken, "{length} for {hours} hours: {refusal:?}");
            assert!(refusal.is_none_or(|it| it.0.contains("32 MB")));
        }
    }
}

#[test]
fn the_default_age_is_a_week_or_the_most_whole_buckets_that_pass() {
    let held = metadata(&control(Role::Leader, 1));
    let mut settings = held.settings_of(&held.tasks[&TASK]);
    let histogram = |length| Vdaf::Histogram { length, chunk_length: 8 };
    let cases = [
        (Vdaf::Count, 5, TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS),
        (Vdaf::Count, 1, 124_699),
        (histogram(64), 1, 30_949),
        (histogram(64), 7, 218_449),
        (histogram(65), 1, 124_699),
        (histogram(100_000), 3600, TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS),
        (histogram(100_000), 600, 639 * 600),
    ];
    for (vdaf, time_precision_secs, age) in cases {
        settings.task = Task { vdaf, time_precision_secs, ..settings.task };
        settings.max_report_age_secs = TaskSettings::default_report_age_secs(&settings.task);
        assert_eq!(
            (settings.max_report_age_secs, settings.check_new_sums(None, Format::LATEST)),
            (age, Ok(()))
        );
        settings.max_report_age_secs += time_precision_secs;
        assert_eq!(
            settings.check_new_sums(None, Format::LATEST).is_ok(),
            age == TaskSettings::DEFAULT_MAX_REPORT_AGE_SECS
        );
        assert_eq!(
            settings.check_new_sums(Some(&settings), Format::LATEST),
            Ok(()),
            "a task that is held goes on"
        );
    }
}
