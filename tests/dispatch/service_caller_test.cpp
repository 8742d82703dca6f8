// A gateway keeps a service's answer until the shard has it.
#include <gtest/gtest.h>

#include "rig.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;

// It stands in for the service and the box's modules too. Each test begins with one attempt under way.
struct AnswersOfServices : testing::Test, Outside {
    std::vector<std::string> declared_services() override { return {"market"}; }
    void attempt(const std::shared_ptr<const ServicePlace>& /*place*/, const ServiceCall& /*call*/,
                 Instant /*start_by*/, std::function<void(CallOutcome)> done) override {
        end_attempt = std::move(done);
    }
    std::string type_of(const ServiceCall& /*call*/) override { return "Payment"; }
    std::optional<Reply> read_reply(const ServiceCall& /*call*/, std::string_view /*asker*/, ByteView text,
                                    ModuleHash module) override {
        return module == boxes_module ? std::optional(Reply{std::string(text)}) : std::nullopt;
    }

    void SetUp() override {
        Map map = *rig.dispatcher.map();
        map.protocol = newest_protocol;
        map.later.since_9.services = {{.name = "market", .at_once = 1}};
        rig.dispatcher.service_callers().start({rig.primary, map.lane_of(0)}, *this);
        rig.dispatcher.set_map(std::make_shared<const Map>(std::move(map)));
        const std::string call(wire::encode(ServiceCall{.to = "market/pay"}));
        const std::string record(wire::encode(KeptRecord{{}, "payer/1", 1, call}));
        rig.answer(rig.sent().at(0).id, answer::CallsTaken{.calls = record, .module = boxes_module});
        ASSERT_TRUE(end_attempt);
    }

    // As a shard does that has one more call, and takes so long over each request. True if an attempt begins.
    bool offer_calls(Duration delay, int requests) {
        end_attempt = nullptr;
        for (int turn = 0; turn < requests && !end_attempt; ++turn) {
            rig.dispatcher.service_callers().on_calls_wait({"market", 0});
            const std::vector<SentRequest> sent = rig.sent();
            rig.pass(delay);
            const std::string call(wire::encode(ServiceCall{.key = {.low = wire::Fixed64{2}}, .to = "market/pay"}));
            const std::string record(wire::encode(KeptRecord{{}, "payer/2", 1, call}));
            for (const SentRequest& each : sent) {
                if (!each.is<request::TakeCalls>()) continue;
                const ByteView calls = each.as<request::TakeCalls>().most == 0 ? ByteView() : record;
                rig.answer(each.id, answer::CallsTaken{.calls = calls, .module = boxes_module});
            }
        }
        return static_cast<bool>(end_attempt);
    }

    void reply() { end_attempt({CallOutcome::Kind::replied, "receipt"}); }
    std::vector<SentRequest> answers_sent_in(Duration time) {
        rig.sent();
        rig.pass(time);
        return answers_sent();
    }
    std::vector<SentRequest> answers_sent() {
        std::vector<SentRequest> sent = rig.sent();
        std::erase_if(sent, [](const SentRequest& request) { return !request.is<request::AnswerCall>(); });
        return sent;
    }

    Rig rig;
    ModuleHash boxes_module{1};
    std::function<void(CallOutcome)> end_attempt;
};

TEST_F(AnswersOfServices, AreOfferedToASilentShardForThreeMinutes) {
    reply();
    rig.pass(175s);
    EXPECT_FALSE(answers_sent_in(10s).empty());
    rig.pass(10s);
    EXPECT_TRUE(answers_sent_in(20s).empty());
}

TEST_F(AnswersOfServices, ThatPutOneCallOffForAMinuteHoldUpNoOther) {
    end_attempt({CallOutcome::Kind::failed, "the service answered 429", 60s});
    EXPECT_TRUE(offer_calls(200ms, 20));
}

TEST_F(AnswersOfServices, AreSoughtForAShardThatIsAlwaysSlowButNotAfterOnePause) {
    reply();
    EXPECT_FALSE(offer_calls(1500ms, 1));
    EXPECT_TRUE(offer_calls(1500ms, 5));
}

TEST_F(AnswersOfServices, WaitForTheShardsModuleAtABoxThatNoLongerCalls) {
    rig.fail_over();
    reply();
    rig.answer(answers_sent().at(0).id, answer::Modules{ModuleHash{2}});
    EXPECT_TRUE(answers_sent_in(30s).empty());
    ASSERT_TRUE(rig.dispatcher.tick_interval());
    boxes_module = ModuleHash{2};
    const std::vector<SentRequest> sent = answers_sent_in(100ms);
    ASSERT_EQ(sent.size(), 1U);
    EXPECT_EQ(sent[0].as<request::AnswerCall>().module, boxes_module);
    EXPECT_EQ(sent[0].as<request::AnswerCall>().reply, "receipt");
}

}  // namespace
}  // namespace tandem
