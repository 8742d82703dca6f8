// libFuzzer's way in. TANDEM_FUZZ_TARGET names the target. With TANDEM_FUZZ_SEED=DIR in its place, the program writes
// each target's seeds to DIR/TARGET/ and ends.
#include <fmt/format.h>

#include <cstdlib>

#include "base/os/file.hpp"
#include "targets.hpp"

namespace tandem::fuzz {
namespace {

void write_seeds(const std::filesystem::path& corpus) {
    for (const Target& target : all_targets()) {
        os::create_folder(corpus / target.name);
        std::size_t count = 0;
        for (const std::string& seed : target.seeds()) {
            os::replace_file(corpus / target.name / fmt::format("seed-{}", count++), seed);
        }
    }
}

Target chosen_target() {
    if (const char* corpus = std::getenv("TANDEM_FUZZ_SEED")) {
        write_seeds(corpus);
        std::_Exit(EXIT_SUCCESS);
    }
    const char* name = std::getenv("TANDEM_FUZZ_TARGET");
    for (const Target& target : all_targets()) {
        if (name != nullptr && target.name == name) return target;
    }
    fmt::print(stderr, "Set TANDEM_FUZZ_TARGET to one of:\n");
    for (const Target& target : all_targets()) fmt::print(stderr, "  {}\n", target.name);
    std::_Exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace tandem::fuzz

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
    static const tandem::fuzz::Target target = tandem::fuzz::chosen_target();
    target.run({reinterpret_cast<const char*>(data), size});
    return 0;
}
