#include "runtime/fixture.hpp"

namespace tandem::rig {
namespace {

using LargeAnswers = Story;

TEST_F(LargeAnswers, OneEntryGivesOutOnlySoManyPagesOfABacklog) {
    rig.run(a, {{emit, 1, std::string(250'000, 'x')}});
    Buffer subscribe;
    wire::put_frame<request::Any>(subscribe, request::Subscribe{a, 0});
    const std::uint64_t id = rig.last_id() + 1000;
    rig.log(0, event::Request{{}, id, subscribe.view()}, 80);
    const std::vector<answer::Any> answers = rig.answers_to(id);
    ASSERT_EQ(answers.size(), 80);
    EXPECT_TRUE(is<answer::Subscribed>(answers.front()));
    EXPECT_TRUE(is<answer::Busy>(answers.back()));
}

}  // namespace
}  // namespace tandem::rig
