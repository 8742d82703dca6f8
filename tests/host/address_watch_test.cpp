#include "host/address_watch.hpp"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

namespace tandem {
namespace {

using Addresses = std::vector<std::string>;

// What the watch makes of a name that meant 127.0.0.1, and now has those addresses.
std::optional<std::string> verdict_on(const Addresses& later) {
    const auto lookups = std::make_shared<std::atomic<int>>(0);
    AddressWatch watch({.boxes = {{.address = "box.test"}}}, [lookups, later](const std::string& /*name*/) {
        return ++*lookups == 1 ? Addresses{"127.0.0.1"} : later;
    });
    for (; *lookups < 4; std::this_thread::yield()) {
        if (std::optional<std::string> moved = watch.look()) return moved;
    }
    return std::nullopt;
}

TEST(AddressWatch, TellsOnlyOfAMoveThatARestartWouldFollow) {
    EXPECT_EQ(verdict_on({"127.0.0.2"}), "127.0.0.2");
    EXPECT_EQ(verdict_on({"127.0.0.2", "127.0.0.1"}), std::nullopt);
    EXPECT_EQ(verdict_on({}), std::nullopt);
}

}  // namespace
}  // namespace tandem
