#include "support/outcomes.hpp"
#include "support/program.hpp"

namespace tandem::support {
namespace {

TEST(Preloading, ALibraryWhoseLookUpFailedDoesNotCrashTheProgram) {
    std::vector<std::string> words = preloading(FAILED_LOOK_UP);
    words.insert(words.end(), {tandem_program(), "--version"});
    EXPECT_THAT(Program(words).finish(), prints());
}

}  // namespace
}  // namespace tandem::support
