#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <random>

#include "module/commands.hpp"
#include "module/driven_process.hpp"
#include "module/module_file.hpp"
#include "module/modules/probe.hpp"

namespace tandem {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

Findings probe_ordinary_module() {
    DrivenProcess prober(Module::load(ORDINARY_MODULE), "prober");
    EXPECT_EQ(prober.handle(encode_message(Probe{100'000})), abi::Status::ok);
    return decode_message<Findings>(prober.records.at(0)).value_or(Findings{});
}

TEST(ModuleCheck, OrdinaryCppLoadsAndRuns) {
    EXPECT_EQ(probe_ordinary_module().text, "L1 19W 3.14 1 1 2.02e+04");
}

// A death test of this style starts the program again, here with glibc's FMA and AVX2 code switched off.
TEST(ModuleCheck, MathGivesTheSameBitsOnAnOlderProcessor) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    const std::string hash = std::to_string(probe_ordinary_module().math_hash);
    setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4,-AVX", 1);
    const auto print_and_exit = [&] {
        std::cerr << hash;
        _exit(0);
    };
    EXPECT_EXIT(print_and_exit(), testing::ExitedWithCode(0), testing::Eq(hash));
    unsetenv("GLIBC_TUNABLES");
}

// It passed the check as it was built, so it asks the processor nothing.
TEST(ModuleCheck, EigensDenseSolversRunWithFixedBlocks) {
    DrivenProcess solver(Module::load(ALGEBRA_MODULE), "solver");
    ASSERT_EQ(solver.handle(encode_message(Probe{300})), abi::Status::ok);
    EXPECT_EQ(decode_message<Findings>(solver.records.at(0)).value().text, "solved, with caches of 32768 and 262144");
}

TEST(ModuleCheck, AStaticLibraryGetsTheFixedMathematicsAndTheZones) {
    DrivenProcess battery(Module::load(LIBRARY_MODULE), "battery");
    ASSERT_EQ(battery.handle(encode_message(Probe{1})), abi::Status::ok);
    EXPECT_EQ(decode_message<Findings>(battery.records.at(0)).value().math_hash, 367);
}

TEST(ModuleCheck, RefusalNamesEachSymbolAndWhatToUse) {
    const std::string refusal = check_module(read_module_file(CARELESS_MODULE)).value_or("");
    for (const char* line : {"system_clock::now\\(\\) reads the clock. Use ctx.now",
                             "random_device[^\n]*Use ctx.random",
                             "std::thread[^\n]*ctx.send",
                             "printf[^\n]*ctx.emit",
                             "std::cout does input",
                             "filebuf[^\n]*does input",
                             "getpid differs from box to box",
                             "getuid is not known",
                             "sinl gives different bits",
                             "global_total is a mutable global",
                             "per_thread_total is a mutable",
                             "cache is a mutable",
                             "::calls is a mutable",
                             "rdtsc in cycles",
                             "rdrand in hardware_random",
                             "fesetround uses floating-point settings",
                             "set_new_handler[^\n]*share",
                             "isatty is not known",
                             "truncate is not known",
                             "strfry is not known"}) {
        EXPECT_THAT(refusal, ContainsRegex(line));
    }
    EXPECT_THAT(refusal, Not(HasSubstr("innocent_constant")));
}

// In a child, because the command clears the environment.
void expect_refusal(const char* file, const testing::Matcher<const std::string&>& words) {
    EXPECT_EXIT(_exit(run_check_module(file)), testing::ExitedWithCode(1), words);
}

TEST(ModuleCheck, TheCommandChecksBeforeItLoads) {
    expect_refusal(CARELESS_MODULE, HasSubstr("is refused"));
    expect_refusal("no-such.so", HasSubstr("no-such.so"));
}

TEST(ModuleCheck, AStaticThatCouldKeepOneProcessesValueIsRefused) {
    expect_refusal(CAPTURING_MODULE,
                   AllOf(HasSubstr("::from_field is a static"), HasSubstr("::from_argument is a static"),
                         HasSubstr("::from_this is a static"), HasSubstr("::from_capture is a static"),
                         Not(HasSubstr("innocent"))));
}

TEST(ModuleCheck, OtherFilesAreRefused) {
    const std::string module = read_module_file(ORDINARY_MODULE);
    EXPECT_THAT(check_module("").value_or(""), HasSubstr("not an x86-64 shared library"));
    EXPECT_THAT(check_module("int main() {}").value_or(""), HasSubstr("not an x86-64 shared library"));
    EXPECT_THAT(check_module(module.substr(0, module.size() / 2)).value_or(""), HasSubstr("cut short"));
    EXPECT_THAT(check_module(read_module_file("/proc/self/exe")).value_or(""), HasSubstr("no TANDEM_MODULE"));
}

TEST(ModuleCheck, DamagedTablesNeverCrashItOrHideEveryOffence) {
    const std::string original = read_module_file(CARELESS_MODULE);
    constexpr std::size_t tables = 4096;  // The headers lie at the file's two ends.
    std::mt19937 random(1);
    for (int round = 0; round < 100; ++round) {
        std::string file = original;
        for (int edit = 0; edit < 8; ++edit) {
            const std::size_t offset = random() % tables;
            file[edit % 2 == 0 ? offset : file.size() - 1 - offset] = static_cast<char>(random());
        }
        EXPECT_TRUE(check_module(file)) << round;
    }
}

}  // namespace
}  // namespace tandem
