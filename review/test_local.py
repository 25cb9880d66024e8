"""The checks' own view of which processes run."""

import subprocess
import sys
import unittest

from local import is_running

REPLACES_ITSELF = "import os, threading; threading.Thread(target=os.execvp, args=('true', ['true'])).start(); threading.Event().wait()"


class Running(unittest.TestCase):
    def test_a_process_runs_while_its_second_thread_replaces_its_program(self) -> None:
        for _ in range(50):
            with subprocess.Popen([sys.executable, "-c", REPLACES_ITSELF]) as process:
                while is_running(process.pid):
                    pass
                self.assertEqual(process.poll(), 0)
