"""What the documents say of commands, settings and outages, one by one. Each test has a cluster of its own."""

import json
import signal
import socket
import subprocess
import time
from urllib.parse import urlsplit

from local import is_running
from probing import CITY, Probe, box, coming_second, past_the_corner, query, reading
from wire import now_ms


class Commands(Probe):
    def gridline(self, *arguments):
        """A command that should have ended is stopped with SIGTERM, so that it takes its nodes with it."""
        return subprocess.run(["timeout", "30", self.program, *map(str, arguments)], capture_output=True, text=True)

    def assertRefused(self, result, naming):
        self.assertNotIn(result.returncode, (0, 124))
        self.assertIn(naming, result.stderr)
        self.assertNotIn("goroutine ", result.stderr)

    def test_a_signal_stops_every_node_and_the_same_folder_resumes(self):
        local = self.fresh()
        registered = self.put(window_s=600)
        for count, number in enumerate((signal.SIGINT, signal.SIGTERM), 1):
            self.assertEqual(self.send(reading(time_ms=coming_second())), ["saved"])
            local.send(["station-1"], signal.SIGSTOP)
            local.launcher.send_signal(number)
            self.assertEqual(local.launcher.wait(30), 0)
            self.assertEqual([name for name, node in local.nodes.items() if is_running(node["pid"])], [])
            local.up()
            self.assertEqual(self.api("GET", "/v1/queries/" + registered["id"]).body, registered)
            self.assertEqual(self.window(registered, coming_second())["count"], count)

    def test_up_resumes_after_it_alone_was_killed(self):
        local = self.fresh()
        registered, orphans = self.put(), local.nodes
        local.launcher.kill()
        local.launcher.wait()
        time.sleep(1)
        local.kill(orphans)
        local.up()
        self.assertEqual(self.window(registered, coming_second())["status"], "empty")

    def test_up_does_not_restart_a_node_and_a_taken_port_is_named(self):
        local = self.fresh()
        for name in ("station-0", "merger-0", "gateway-1", "coordinator-0"):
            with self.subTest(name):
                port = urlsplit(local.nodes[name]["http"]).port
                local.kill([name])
                time.sleep(2)
                with socket.create_server(("127.0.0.1", port)):
                    self.assertRefused(self.gridline(*local.nodes[name]["argv"][1:]), str(port))
                local.restart([name])
                local.await_health()

    def test_up_finds_free_ports_when_its_old_ones_are_taken(self):
        local = self.fresh()
        registered = self.put(window_s=600)
        self.send(reading(time_ms=coming_second()))
        local.kill_everything()
        for node in local.nodes.values():
            for address in (node["http"], "//" + node["argv"][node["argv"].index("--listen") + 1]):
                self.enterContext(socket.create_server(("127.0.0.1", urlsplit(address).port)))
        local.up()
        self.assertEqual(self.window(registered, coming_second())["count"], 1)

    def test_up_finds_new_ports_when_their_file_is_damaged(self) -> None:
        local = self.fresh()
        registered = self.put(window_s=600)
        self.assertEqual(self.send(reading(time_ms=coming_second())), ["saved"])
        local.kill_everything()
        local.manifest_path.with_name("ports.json").write_text('{"a": 1000')
        local.up()
        self.assertEqual(self.window(registered, coming_second())["count"], 1)

    def test_up_is_refused_while_a_node_restarted_by_hand_runs(self):
        local = self.fresh()
        local.kill_everything()
        local.restart(["station-2"])
        time.sleep(1)
        self.assertRefused(self.gridline(*local.up_argv()[1:]), "station-2")

    def test_a_folder_in_use_is_refused_and_unharmed(self):
        local = self.fresh()
        before = local.manifest_text()
        self.assertRefused(self.gridline(*local.up_argv()[1:]), "")
        self.assertRefused(self.gridline(*local.nodes["station-0"]["argv"][1:]), "")
        self.assertEqual(local.manifest_text(), before)
        self.assertEqual(self.send(reading()), ["saved"])

    def test_a_folder_is_refused_to_another_city(self):
        local = self.fresh()
        local.kill_everything()
        local.city_path.write_text(json.dumps(CITY | {"bbox": [-4, 53, -3, 54]}))
        self.assertRefused(self.gridline(*local.up_argv()[1:]), "city")

    def test_a_bad_city_file_is_refused_in_words(self):
        station, path = CITY["stations"][0], self.folder / "bad.json"
        cases = [("bbox", {"bbox": [1, 2, 3]}), ("bbox", {"bbox": [-3.03, 53.3, -3.09, 53.34]}), ("station", {"stations": CITY["stations"][:2]}),
                 ("station", {"stations": CITY["stations"] + [station]}), ("station", {"stations": CITY["stations"] + [{"id": 9}]}),
                 ("cell_m", {"cell_m": -1}), ("cell_m", {"cell_m": 0.001}), ("retention_s", {"retention_s": -1}), ("grace_ms", {"grace_ms": -1})]
        for naming, text in [(naming, json.dumps(CITY | change)) for naming, change in cases] + [("bad.json", "{")]:
            with self.subTest(text[-90:]):
                path.write_text(text)
                self.assertRefused(self.gridline("up", "--city", path, "--dir", self.folder / "never"), naming)

    def test_the_smallest_cities_and_odd_ids_work(self):
        for ids in ([5, 900, 17], [1, 2, 3, 4]):
            with self.subTest(ids):
                self.fresh(CITY | {"stations": [station | {"id": n} for n, station in zip(ids, CITY["stations"])]})
                registered, second = self.put(), coming_second()
                self.assertEqual(self.send(reading(time_ms=second)), ["saved"])
                self.assertEqual(self.window(registered, second + 1000)["count"], 1)
                self.local.kill_everything()

    def test_the_settings_are_heeded(self):
        self.fresh(CITY | {"retention_s": 120, "grace_ms": 3000, "cell_m": 50})
        self.assertProblem(self.api("PUT", "/v1/queries/long", query(window_s=121)), "window_s")
        registered = self.put(window_s=120)
        time.sleep(3)
        self.assertEqual(self.send(reading(time_ms=now_ms() - 2000)), ["saved"])
        self.assertEqual(self.window(registered, coming_second())["count"], 1)

    def test_a_replay_is_counted_at_its_offsets(self):
        local, path = self.fresh(), self.folder / "replay.csv"
        files = {"vehicle,t_ms,lon,lat,speed_mps\nbus,0,-3.06,53.32,1\n7,999,-3.06,53.32,2\n7,999,-3.06,53.32,2\n8,1000,-3.05,53.31,3\n": [2, 1],
                 "speed_mps,send_ms,station,lat,lon,t_ms,vehicle\n1,10,5,53.32,-3.06,0,1\n1,3000,2,53.32,-3.06,5,2\n1,1000,0,53.32,-3.06,1000,3\n": [1, 1]}
        registered = self.put()
        for text, counts in files.items():
            path.write_text(text)
            origin = coming_second() + 2000
            result = self.gridline("load", "--dir", local.manifest_path.parent, "--replay", path, "--origin-ms", origin)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertEqual([self.window(registered, origin + n * 1000)["count"] for n in (1, 2)], counts)
        path.write_text("vehicle,t_ms,lon,lat\n1,0,-3.06,53.32\n")
        self.assertRefused(self.gridline("load", "--dir", local.manifest_path.parent, "--replay", path), "speed_mps")

    def test_covered_is_the_share_of_the_window_that_is_known(self):
        local = self.fresh()
        registered, outside = self.put(window_s=10, patience_s=1), self.put(area=past_the_corner())
        answers = self.watch("query=" + registered["id"])
        next(answers)
        local.send(local.named("station"), signal.SIGSTOP)
        lacking = (answer for answer in answers if answer["status"] == "incomplete")
        for seconds_known, answer in zip(range(9, -1, -1), lacking):
            self.assertAlmostEqual(answer["covered"], seconds_known / 10, 3)
            self.assertEqual(sorted(answer["missing"]), list(range(6)))
        self.assertEqual(self.window(outside, answer["end_ms"])["status"], "empty")
        local.send(local.named("station"), signal.SIGCONT)
        self.assertEqual(self.window(registered, coming_second() + 3000)["status"], "empty")

    def test_a_query_that_waits_delays_no_other(self):
        local = self.fresh(CITY | {"stations": [{"id": n, "lon": -3.085 + n % 4 / 60, "lat": 53.305 + n // 4 * 0.015} for n in range(12)]})
        nearby = [self.put(area=box(s["lon"], s["lat"], s["lon"] + 1e-4, s["lat"] + 1e-4))["id"] for s in json.loads(local.city_path.read_text())["stations"]]
        local.kill([f"station-{n}" for n in range(5)])  # five of four triples: some group has lost two, and some has not
        end, seen = coming_second() + 1000, {}
        for answer in self.watch(f"after_ms={end - 1}"):
            seen.setdefault(answer["query"], (answer["status"], now_ms() - end))
            if len(seen) == len(nearby):
                break
        self.assertEqual({status for status, _ in seen.values()}, {"empty", "incomplete"})
        for status, delay in seen.values():
            self.assertEqual(status == "empty", delay < 4900, seen)

    def test_without_coordinators_answers_go_on_and_no_query_is_acknowledged(self):
        local = self.fresh()
        registered = self.put()
        next(self.watch("query=" + registered["id"]))
        local.kill(local.named("coordinator"))
        self.assertEqual(self.api("PUT", "/v1/queries/orphan", query(), timeout=40).status, 503)
        second = coming_second()
        self.assertEqual(self.send(reading(time_ms=second)), ["saved"])
        self.assertEqual(self.window(registered, second + 1000)["count"], 1)

    def test_without_mergers_there_are_gaps(self):
        local = self.fresh()
        registered = self.put(patience_s=1)
        next(self.watch("query=" + registered["id"]))
        local.kill(local.named("merger"))
        end = coming_second()
        gap = self.window(registered, end)
        self.assertEqual((gap["status"], gap["first_end_ms"]), ("gap", end))
        self.assertTrue(gap["reason"])

    def test_answers_are_kept_for_five_minutes_and_then_are_a_gap(self):
        local = self.fresh()
        registered = self.put()
        time.sleep(345)
        for name in ("merger-0", "gateway-1"):
            local.kill([name])
            local.restart([name])
            local.await_health()
        for gateway in (0, 1):
            now, owed = now_ms(), registered["first_end_ms"]
            for answer in self.watch(f"query={registered['id']}&after_ms=0", gateway):
                self.assertEqual(answer.get("first_end_ms", answer["end_ms"]), owed)
                self.assertTrue(answer["status"] == "empty" or answer["end_ms"] < now - 300_000, answer)
                if (owed := answer["end_ms"] + 1000) > now:
                    break
            self.assertGreater(owed, now)
