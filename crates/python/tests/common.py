"""What the tests share. They need the wheel installed, and $LEDGERLINE_CLUSTER."""

import json
import os
import subprocess
import sys
import unittest
import uuid
from pathlib import Path
from typing import Any

import ledgerline as ll

db = ll.open(os.environ["LEDGERLINE_CLUSTER"])

Item = dict[str, Any]


def schema(*indexes: ll.Index[Item]) -> ll.Schema[Item]:
    return ll.Schema(lambda item: json.dumps(item).encode(), json.loads, indexes)


def field(id: int, type: object, name: str, **options: Any) -> ll.Index[Item]:
    return ll.Index(id, type, lambda item: item.get(name), **options)


class Case(unittest.TestCase):
    """Each test has keys of its own."""

    def setUp(self) -> None:
        self.name = uuid.uuid4().hex
        self.key = self.name.encode()

    def store(self, *indexes: ll.Index[Item]) -> ll.RecordStore[Item]:
        return ll.RecordStore(self.name, schema(*indexes))

    def spawn(self, program: str) -> subprocess.Popen[str]:
        """Another process, which has this module's names, and this test's `name`."""
        command = [sys.executable, "-uc", f"from common import *\nname = {self.name!r}\n{program}"]
        child = self.enterContext(subprocess.Popen(command, cwd=Path(__file__).parent, stdout=subprocess.PIPE, text=True))
        self.addCleanup(child.kill)
        return child


def next_line(child: subprocess.Popen[str]) -> str:
    assert child.stdout
    return child.stdout.readline().strip()
