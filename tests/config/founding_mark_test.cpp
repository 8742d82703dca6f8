#include "io/config/founding_mark.hpp"

#include <gmock/gmock.h>

#include <cstdlib>

#include "support/temp_folder.hpp"

namespace tandem {
namespace {

class FoundingMarkTest : public testing::Test {
protected:
    static constexpr const char* read_only = "/proc/self";  // Even for root.

    static void use_state_folder(const std::filesystem::path& state) {
        ::setenv("XDG_STATE_HOME", state.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
    }
    void SetUp() override { use_state_folder(folder / "state"); }

    support::TempFolder folder;
};

TEST_F(FoundingMarkTest, LiesBesideTheConfigurationAndCountsForItsClusterOnly) {
    const FoundingMark mark({.cluster_id = 0xabc, .folder = folder.path()});
    EXPECT_EQ(mark.find(), std::nullopt);
    mark.leave();
    EXPECT_EQ(mark.find(), folder / "0000000000000abc.founded");
    EXPECT_EQ(FoundingMark({.cluster_id = 0xabd, .folder = folder.path()}).find(), std::nullopt);
}

TEST_F(FoundingMarkTest, GoesToTheUsersStateFolderIfTheConfigurationsIsReadOnly) {
    const BoxConfig config{.cluster_id = 0xabc, .folder = read_only};
    FoundingMark(config).leave();
    EXPECT_EQ(FoundingMark(config).find(), folder / "state/tandem/0000000000000abc.founded");
}

TEST_F(FoundingMarkTest, NamesTheFileIfNoPlaceCanBeWritten) {
    use_state_folder(read_only);
    const FoundingMark mark({.cluster_id = 0xabc, .folder = read_only});
    EXPECT_THAT([&] { mark.leave(); },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr("/proc/self/0000000000000abc.founded")));
}

}  // namespace
}  // namespace tandem
