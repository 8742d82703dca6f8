"""The client as pip installs it, with no network."""
import os
import shutil
import subprocess
import sys
import unittest

from rig import SOURCES, new_folder


class Package(unittest.TestCase):
    def test_installs_with_its_types_and_the_programs_version(self) -> None:
        folder = new_folder()
        shutil.copytree(SOURCES / "clients/python", folder / "source")
        subprocess.run([sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-build-isolation",
                        "--no-cache-dir", "--target", folder / "site", folder / "source"], check=True)
        self.assertTrue((folder / "site/tandem/py.typed").exists())
        script = "import importlib.metadata, tandem; print(tandem.__file__, importlib.metadata.version('tandem'))"
        path, version = subprocess.check_output([sys.executable, "-c", script], env={"PYTHONPATH": folder / "site"},
                                                text=True).split()
        self.assertEqual(path, str(folder / "site/tandem/__init__.py"))
        self.assertIn(version, subprocess.check_output([os.environ["TEST_PROGRAM"], "--version"], text=True))
