#include "base/os/child.hpp"

#include <gmock/gmock.h>
#include <poll.h>

#include <array>
#include <thread>

namespace tandem::os {
namespace {

TEST(Child, GetsItsDescriptorsAndEnvironmentAndReportsItsStatus) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe(ends.data()), 0);
    const Fd reading(ends[0]);
    const Fd writing(ends[1]);
    Child child({"/bin/sh", {"-c", "printf $WORD >&3; exit 5"}, {{writing.get(), 3}}, {{"WORD=hello"}}});
    EXPECT_EQ(describe_exit(child.wait()), "exit status 5");
    std::string text(5, ' ');
    EXPECT_EQ(::read(reading.get(), text.data(), text.size()), 5);
    EXPECT_EQ(text, "hello");
}

TEST(Child, AMissingProgramIsNamed) {
    EXPECT_THAT([] { Child({"no-such-program"}); },
                testing::ThrowsMessage<std::system_error>(testing::HasSubstr("no-such-program: No such file")));
}

TEST(Child, DiesWithItsParent) {
    std::optional<Child> child;
    std::thread([&] { child.emplace(Command{"sleep", {"600"}}); }).join();
    pollfd ended{child->fd(), POLLIN, 0};
    ASSERT_EQ(::poll(&ended, 1, 60'000), 1);
    EXPECT_THAT(describe_exit(child->wait()), testing::StartsWith("signal 9"));
}

}  // namespace
}  // namespace tandem::os
