#include "base/os/log_relay.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <array>

namespace tandem::os {
namespace {

TEST(LogRelay, AWriterNeverWaitsAndEveryLineIsPassedOnOrCounted) {
    std::array<int, 2> ends{};
    ASSERT_EQ(::pipe2(ends.data(), O_CLOEXEC), 0);
    static auto* const relay = new LogRelay(ends[1]);
    const std::string line = std::string(999, 'x') + "\n";
    constexpr std::uint64_t lines = 10'000;
    for (std::uint64_t written = 0; written < lines; ++written)
        ASSERT_EQ(::write(ends[1], line.data(), line.size()), line.size());

    std::string log;
    const auto passed_on = [&] { return static_cast<std::uint64_t>(std::ranges::count(log, 'x')) / (line.size() - 1); };
    while (passed_on() + log_lines_dropped() < lines || log.find("lines were dropped") == std::string::npos) {
        std::array<char, 65536> chunk{};
        log.append(chunk.data(), static_cast<std::size_t>(::read(ends[0], chunk.data(), chunk.size())));
    }
    relay->drain(std::chrono::seconds(1));
    EXPECT_EQ(passed_on() + log_lines_dropped(), lines);
    EXPECT_GT(log_lines_dropped(), lines / 2);
}

}  // namespace
}  // namespace tandem::os
