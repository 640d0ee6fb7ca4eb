"""The README's example, the guides to pings, the recorder and results, and the tutorial."""

import json
from pathlib import Path

from pages import OnClusters, ask


class Readme(OnClusters):
    def test_the_example_prints_what_it_says(self):
        self.follow("crates/python/README.md")


class Pings(OnClusters):
    def test_the_guide_prints_what_it_says(self):
        self.follow("docs/guides/pings.md")


class Recording(OnClusters):
    def test_the_guide_prints_what_it_says(self):
        self.follow("docs/guides/recorder.md")


class Results(OnClusters):
    def test_the_guide_prints_what_it_says_and_both_databases_load_its_rows(self):
        printed = self.follow("docs/guides/results.md", under=["pg_virtualenv"])
        self.assertIn("p95  1947 ms   1894 to 2035 ms    +10.1% (+5.1% to +15.9%)", printed)
        self.assertEqual(printed.count("slower in 2 hours"), 2)
        self.assertIn("branch=treatment", Path("trend.svg").read_text())


class Tutorial(OnClusters):
    def test_every_report_is_in_a_result_or_in_the_ledger(self):
        self.follow("docs/guides/tutorial.md")
        files = sorted(Path("results").glob("*.jsonl"))
        rows = [json.loads(line) for file in files for line in file.read_text().splitlines()]
        found = [((row["end"] - row["start"]) // 3600, [group["count"] for group in row["groups"]]) for row in rows]
        self.assertEqual(found, [(1, [57, 57])] * 30 + [(2, [63, 63])] + [(1, [57, 57])] * 40)
        control, treatment = (sum(row["groups"][group]["quantiles"][0]["high"] for row in rows) for group in (0, 1))
        self.assertAlmostEqual(treatment / control, 380 / 600, delta=0.08)
        self.assertTrue(Path("page-load.png").read_bytes().startswith(b"\x89PNG"))

        def ledger():
            hours = ask("leader", "ledger page-load")
            return sum(hour["aggregated"] for hour in hours), sum(
                hour.get("refused", {}).get("batch_collected", 0) for hour in hours
            )

        self.becomes(ledger, (8106, 426))
