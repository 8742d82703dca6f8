// A command must not report success for work that was done in part, or with values that nobody gave.
#include "support/outcomes.hpp"
#include "support/test_cluster.hpp"

namespace tandem::support {
namespace {

TEST(Mistakes, NeitherForgottenJsonNorUnwritableOutputPassesForSuccess) {
    TestCluster cluster({.module = GRID_MODULE, .boxes = 3});
    EXPECT_THAT(cluster.tandem({"send", "meter/1", "Reading"}), fails_with("Reading"));
    EXPECT_THAT(cluster.tandem({"send", "meter/1", "Audit"}), prints("readings: 0"));
    EXPECT_THAT(cluster.tandem({"send", "meter/1", "Reading", "{}"}), prints("saved"));
    cluster.send("substation/0", "Command", R"({"meter":"meter/1"})");

    const auto in_shell = [&](const std::string& words) {
        return Program({"env", "TANDEM_CLUSTER=" + cluster.folder().cluster_file().string(), "sh", "-c",
                        "\"$0\" " + words, tandem_program()})
            .finish();
    };
    for (const std::string words :
         {"tail meter/1 --count 1", "token create one", "status --json", "ps", "--help", "bench --help"}) {
        const Outcome outcome = in_shell(words + " > /dev/full");
        EXPECT_EQ(outcome.status, 1) << words;
        EXPECT_THAT(outcome.err, testing::HasSubstr("cannot write the output: No space left")) << words;
    }
    EXPECT_THAT(in_shell("inspect meter/1 >&-"), fails_with("cannot write the output"));
}

}  // namespace
}  // namespace tandem::support
