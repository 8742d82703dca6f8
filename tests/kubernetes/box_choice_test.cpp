#include "tools/cli/kubernetes/box_choice.hpp"

#include <gtest/gtest.h>

#include <random>

namespace tandem::cli::kubernetes {
namespace {

constexpr std::string_view pod = "tandem-3";

// Every list that a cluster has had while its last pod was scaled away and back, or another was replaced.
std::vector<BoxList> draw_past(std::mt19937& random) {
    std::vector<BoxList> past(1);
    for (const char* name : {"tandem-0", "tandem-1", "tandem-2", "tandem-3"}) past[0].boxes.push_back({.name = name});
    for (auto steps = random() % 8; steps > 0; --steps) {
        BoxList list = past.back();
        const std::string name(random() % 3 == 0 ? "tandem-1" : pod);
        if (const auto box = list.box_of(name)) {
            list.removed.insert(*box);
        } else {
            list.boxes.push_back({.name = name});
        }
        past.push_back(list);
    }
    return past;
}

// The volume, the register and the box that answers may each be of any age.
TEST(BoxChoices, OnlyARunningBoxsMapMakesAPodGiveUpItsFolder) {
    int given_up = 0;
    for (unsigned seed = 0; seed < 20'000; ++seed) {
        std::mt19937 random(seed);
        const std::vector<BoxList> past = draw_past(random);
        const auto any = [&] { return past[random() % past.size()]; };
        Evidence evidence{.pod = std::string(pod), .stored = any(), .registered = any()};
        evidence.on_volume = evidence.stored.box_of(pod);
        if (random() % 3 != 0) evidence.told = any();
        evidence.is_current = !evidence.told.boxes.empty() && random() % 2 == 0;

        const std::optional<BoxChoice> choice = choose_box(evidence);
        const std::optional<BoxId> listed = evidence.told.box_of(pod);
        if (evidence.is_current || (listed && listed == evidence.on_volume)) {
            ASSERT_EQ(choice ? std::optional(choice->box) : std::nullopt, listed) << seed;
        }
        if (!choice) continue;
        ASSERT_EQ(choice->boxes.at(choice->box).name, pod) << seed;
        ASSERT_FALSE(evidence.told.removed.contains(choice->box)) << seed;
        if (!evidence.on_volume || choice->box == evidence.on_volume) continue;
        ASSERT_TRUE(evidence.is_current || evidence.told.removed.contains(*evidence.on_volume)) << seed;
        ++given_up;
    }
    EXPECT_GT(given_up, 0);
}

TEST(BoxChoices, AfterABlackoutThePodStartsByTheRegisterAlone) {
    const BoxList list{{{.name = "tandem-0"}, {.name = "tandem-1"}}};
    EXPECT_EQ(choose_box({.pod = "tandem-1", .on_volume = 1, .stored = list, .registered = list}).value().box, 1);
}

TEST(BoxChoices, AnotherPodsVolumeIsLeftAlone) {
    const BoxList list{{{.name = "tandem-0"}, {.name = "tandem-1"}}};
    EXPECT_THROW(choose_box({.pod = "tandem-1", .on_volume = 0, .stored = list, .told = list, .is_current = true}),
                 std::runtime_error);
}

}  // namespace
}  // namespace tandem::cli::kubernetes
