"""A process that is forked while another thread makes a product inherits none of that thread's locks."""

import multiprocessing
import threading

import numpy as np
import pyogrio
import pytest
import shapely

import rasters
import seamline
from seamline import _fork_safety, _ground

pytestmark = [pytest.mark.usefixtures("in_a_new_folder"), pytest.mark.filterwarnings("ignore:.*fork")]

PATIENCE = 120


def exit_code_of_a_fork(work):
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(PATIENCE)
    code = child.exitcode
    child.kill()
    return code


def test_a_fork_may_measure_pixels_while_its_parent_does(monkeypatch):
    rasters.write("map.tif", np.ones((4, 4), np.uint8))
    is_measuring, may_go_on, own_area = threading.Event(), threading.Event(), _ground.Ground.own_area

    def paused(ground, real):
        if threading.current_thread() is thread:
            is_measuring.set()
            may_go_on.wait()
        return own_area(ground, real)

    def count():
        seamline.areas("map.tif", threads=1)

    monkeypatch.setattr(_ground.Ground, "own_area", paused)
    thread = threading.Thread(target=count)
    thread.start()
    try:
        assert is_measuring.wait(PATIENCE)
        assert exit_code_of_a_fork(count) == 0
    finally:
        may_go_on.set()
        thread.join()


def test_a_fork_waits_until_no_thread_is_in_gdal(monkeypatch):
    rasters.write("map.tif", np.ones((4, 4), np.uint8))
    zone, names = shapely.to_wkb([shapely.box(4e5, 4e6, 6e5, 5e6)]), [np.array(["all"], object)]
    pyogrio.raw.write("zones.gpkg", zone, names, ["name"], geometry_type="Polygon", crs="EPSG:32633")
    lock_of_gdal, is_inside, list_layers = threading.Lock(), threading.Event(), pyogrio.list_layers

    def until_a_fork_begins(path):
        with lock_of_gdal:
            if threading.current_thread() is thread:
                is_inside.set()
                while not (_fork_safety.gate.forking or has_ended.wait(0.01)):
                    pass
            return list_layers(path)

    def count():
        seamline.areas("map.tif", zones="zones.gpkg", zone_field="name", threads=1)

    monkeypatch.setattr(pyogrio, "list_layers", until_a_fork_begins)
    thread, has_ended = threading.Thread(target=count), threading.Event()
    thread.start()
    try:
        assert is_inside.wait(PATIENCE)
        assert exit_code_of_a_fork(count) == 0
    finally:
        has_ended.set()
        thread.join()
