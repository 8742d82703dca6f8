#include <gmock/gmock.h>

#include "io/config/kept_addresses.hpp"
#include "support/temp_folder.hpp"

namespace tandem {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class OwnAddress : public testing::Test {
protected:
    static constexpr const char* elsewhere = "192.0.2.77";  // Set aside for examples, so no machine has it.

    // Returns what the host said. It must ask exactly as often as there are answers.
    std::vector<std::string> start_with(const std::vector<std::vector<std::string>>& answers) {
        std::vector<std::string> said;
        std::size_t asked = 0;
        await_own_address(
            config, data.path(), [&](std::string_view line) { said.emplace_back(line); },
            [&](const std::string& /*name*/) { return answers.at(asked++); });
        EXPECT_EQ(asked, answers.size());
        return said;
    }

    support::TempFolder data;
    BoxConfig config{.boxes = {{.name = "b0", .address = "box.test", .port = 7400}}};
};

TEST_F(OwnAddress, AHostWaitsUntilItsNameLeadsToItsMachineAndSaysEachReasonOnce) {
    EXPECT_THAT(start_with({{}, {}, {elsewhere}, {"127.0.0.2"}}),
                ElementsAre(HasSubstr("box.test, has no address"), HasSubstr("another machine, 192.0.2.77")));
    EXPECT_EQ(config.listen, "");
}

TEST_F(OwnAddress, WithoutANameServerTheLastAddressServes) {
    start_with({{"127.0.0.2"}});
    EXPECT_THAT(start_with({{}}), IsEmpty());
    EXPECT_EQ(config.listen, "127.0.0.2");
}

TEST_F(OwnAddress, TheLastAddressDoesNotServeOnAnotherMachine) {
    keep_addresses(data / "own-address", "box.test", {elsewhere});
    EXPECT_THAT(start_with({{}, {"127.0.0.3"}}), ElementsAre(HasSubstr("has no address")));
    EXPECT_EQ(config.listen, "");
}

}  // namespace
}  // namespace tandem
