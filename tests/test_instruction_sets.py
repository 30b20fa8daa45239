"""The program runs the widest kernels that the processor has, and says which."""

import os
import platform
import re
import subprocess
from pathlib import Path

import pytest

import jobs
import licences

ROOT = Path(__file__).resolve().parent.parent

# Has the processor trap each CPUID, and answers it as a hypervisor does that hides one bit of one leaf's EAX or ECX.
HIDING = r"""
#define _GNU_SOURCE
#include <asm/prctl.h>
#include <cpuid.h>
#include <signal.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

static void answer(int signal_number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (*(unsigned short *)registers[REG_RIP] != 0xa20f) _exit(99);
    unsigned leaf = registers[REG_RAX], subleaf = registers[REG_RCX], eax, ebx, ecx, edx;
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1);
    __cpuid_count(leaf, subleaf, eax, ebx, ecx, edx);
    syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0);
    if (leaf == LEAF && subleaf == SUBLEAF) REGISTER &= ~(1u << BIT);
    registers[REG_RAX] = eax, registers[REG_RBX] = ebx, registers[REG_RCX] = ecx, registers[REG_RDX] = edx;
    registers[REG_RIP] += 2;
}

__attribute__((constructor)) static void trap(void) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = answer, .sa_flags = SA_SIGINFO}, 0);
    if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, 0)) _exit(98);
}
"""
FEATURES = {
    "xsaves": {"LEAF": 13, "SUBLEAF": 1, "REGISTER": "eax", "BIT": 3},
    "gfni": {"LEAF": 7, "SUBLEAF": 0, "REGISTER": "ecx", "BIT": 8},
}


def named_set(**env):
    version = jobs.succeed("--version", env={"SEAMLINE_ISA": ""} | env)
    return re.fullmatch(r"seamline \S+ \(engine [0-9a-f]{16}\) with instruction set (\w+)\n", version)[1]


def test_the_version_names_the_instruction_set_in_use():
    assert named_set() == jobs.instruction_sets()[-1]
    assert [named_set(SEAMLINE_ISA=name) for name in jobs.instruction_sets()] == jobs.instruction_sets()
    assert named_set(SEAMLINE_ISA="abacus") == "unknown"


@pytest.mark.skipif(
    "avx512" not in jobs.instruction_sets() or "cpuid_fault" not in Path("/proc/cpuinfo").read_text(),
    reason="needs a processor with AVX-512 that can trap CPUID",
)
@pytest.mark.parametrize("hidden, expected", [("xsaves", "avx512"), ("gfni", "avx2")])
def test_only_a_feature_that_programs_can_use_decides_on_avx512(tmp_path, hidden, expected):
    library = tmp_path / "hiding.so"
    constants = [f"-D{name}={value}" for name, value in FEATURES[hidden].items()]
    compiler = [os.environ.get("CC", "cc"), "-shared", "-fPIC", *constants, "-o", library, "-x", "c", "-"]
    subprocess.run(compiler, input=HIDING, text=True, check=True)
    assert named_set(LD_PRELOAD=str(library)) == expected
    model = "mosaic:300x200,seed=1"
    found = jobs.label(model, env={"LD_PRELOAD": str(library), "SEAMLINE_ISA": expected})
    assert found.answer == jobs.label(model, env={"SEAMLINE_ISA": "portable"}).answer


@pytest.mark.skipif(platform.machine() != "x86_64", reason="needs x86-64")
def test_avx512_is_used_only_with_every_feature_that_its_kernels_are_compiled_for():
    [library] = [package for package in licences.libraries() if package["name"] == "fearless_simd"]
    sources = "".join(path.read_text() for path in Path(library["manifest_path"]).parent.glob("src/**/*.rs"))
    compiled_for = set(",".join(re.findall(r'enable = "([^"]*avx512[^"]*)"', sources)).split(","))
    detection = " ".join(re.findall(r"has!\((.*?)\)", (ROOT / "crates/model/src/simd.rs").read_text()))
    assert set(re.findall(r'"(\w+)"', detection)) == compiled_for - {"xsaves"}
