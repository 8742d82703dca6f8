// Boxes of two releases exchange frames, which carry no length. So each keeps the tag and the shape that it had.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <sstream>

#include "base/os/file.hpp"
#include "recorded_logs/frame_shapes.hpp"

namespace tandem::recorded {
namespace {

std::vector<std::string> lines_of(const std::string& text) {
    std::vector<std::string> lines;
    std::istringstream in(text);
    for (std::string line; std::getline(in, line);) lines.push_back(line);
    return lines;
}

// A stored record may gain tails.
bool is_or_extends(std::string_view present, std::string_view released) {
    while (!present.empty()) {
        if (released.starts_with(present.front())) {
            released.remove_prefix(1);
            present.remove_prefix(1);
            continue;
        }
        if (!present.starts_with("+(")) return false;
        present.remove_prefix(2);
        for (int depth = 1; depth != 0; present.remove_prefix(1))
            depth += (present.front() == '(' ? 1 : 0) - (present.front() == ')' ? 1 : 0);
    }
    return released.empty();
}

TEST(Frames, MayGainOnlyTails) {
    EXPECT_TRUE(is_or_extends("v+(t+(?(v)))", "v+(t)"));
    EXPECT_TRUE(is_or_extends("v+(t)", "v"));
    EXPECT_FALSE(is_or_extends("v+(tv)", "v+(t)"));
    EXPECT_FALSE(is_or_extends("vv", "v"));
    EXPECT_FALSE(is_or_extends("v", "vv"));
}

TEST(Frames, HaveTheTagsAndShapesOf070) {
    const std::vector<std::string> present = lines_of(list_frame_shapes());
    const std::vector<std::string> released = lines_of(os::read_file(fmt::format("{}/0.7.0/frames", RECORDINGS)));
    ASSERT_FALSE(released.empty());
    for (const std::string& frame : released) {
        const std::string tag = frame.substr(0, frame.find('\t', frame.find('\t') + 1) + 1);
        const auto found =
            std::ranges::find_if(present, [&](const std::string& each) { return each.starts_with(tag); });
        ASSERT_NE(found, present.end()) << frame;
        EXPECT_TRUE(is_or_extends(*found, frame)) << frame << " has become " << *found;
    }
}

}  // namespace
}  // namespace tandem::recorded
