#include <tandem/tandem.hpp>

#include "module/driven_process.hpp"

namespace tandem {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct Tour {};
TANDEM_FIELDS(Tour)
struct Forward {
    std::string to;
};
TANDEM_FIELDS(Forward, to)
struct Add {
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(Add, watt_hours)
struct OnlyEmitted {
    std::string text;
};
TANDEM_FIELDS(OnlyEmitted, text)

struct Meter {
    std::int64_t watt_hours = 0;

    void on(Context& /*ctx*/, const Add& add) { watt_hours += add.watt_hours; }
    static void on(Context& ctx, const Forward& forward) { ctx.send(forward.to, Tour{}); }
    static void on(Context& ctx, const Exited& exited) { ctx.emit(OnlyEmitted{exited.name}); }
    static void on(Context& ctx, const Tour& tour) {
        ctx.send(std::string(ctx.key()) + " " + std::string(ctx.sender()), tour);
        ctx.cancel(TimerId{});
        ctx.cancel(ctx.after(1ns * ctx.random() + ctx.now().time_since_epoch(), tour));
        ctx.after(-1s, tour);
        ctx.after(std::chrono::hours::max(), tour);
        ctx.reply(tour);
        ctx.watch(ctx.self());
        ctx.exit();
    }
};
TANDEM_FIELDS(Meter, watt_hours)

struct MeterInKilowattHours {
    double kilowatt_hours = 0;

    void upgrade(const Meter& earlier) {
        if (earlier.watt_hours < 0) throw std::range_error("negative");
        kilowatt_hours = static_cast<double>(earlier.watt_hours) / 1000;
    }
};
TANDEM_FIELDS(MeterInKilowattHours, kilowatt_hours)

struct MeterWithHistory {
    std::vector<std::int64_t> history = std::vector<std::int64_t>(5000, 1);
    std::int64_t watt_hours = 0;
};
TANDEM_FIELDS(MeterWithHistory, history, watt_hours)

void define(Types& types) {
    types.process<Meter, Tour, Forward, Add>("meter").keep_output_for(1h).keep_output_records(5000);
    types.process<MeterInKilowattHours>("hooked").upgrade_from<Meter>();
    types.process<MeterWithHistory>("grown");
}

class Processes : public testing::Test {
protected:
    std::shared_ptr<const Module> module = Module::linked(&module_entry<&define>);
    DrivenProcess meter{module, "meter"};
};

TEST_F(Processes, ContextReachesTheNodeAndTimersAreNeverEarly) {
    ASSERT_EQ(meter.handle(encode_message(Tour{})), abi::Status::ok);
    EXPECT_THAT(meter.requests, ElementsAre("send a/b other/1", "after 8", "cancel 5", "after 0",
                                            "after 31556952000000000", "reply", "watch type/a/b", "exit"));
}

TEST_F(Processes, ExceptionComesBackAsItsText) {
    EXPECT_EQ(meter.handle(encode_message(Forward{""})), abi::Status::threw);
    EXPECT_EQ(meter.errors.view(), "the name is empty");
}

TEST_F(Processes, NothingRunsForAnUnknownOrDamagedMessage) {
    EXPECT_EQ(meter.handle(encode_message(OnlyEmitted{})), abi::Status::unknown_message);
    EXPECT_EQ(meter.handle(""), abi::Status::unknown_message);
    EXPECT_EQ(meter.handle(encode_message(Add{1}) + "x"), abi::Status::malformed);
    EXPECT_EQ(meter.save(), encode_value(Meter{}));
}

TEST_F(Processes, ExitedAndEmittedTypesNeedNotBeListed) {
    const std::string long_name(1000, 'x');
    ASSERT_EQ(meter.handle(encode_message(Exited{long_name})), abi::Status::ok);
    EXPECT_THAT(meter.records, ElementsAre(encode_message(OnlyEmitted{long_name})));
    EXPECT_NE(module->schema().find_message(fingerprint_of<OnlyEmitted>), nullptr);
}

TEST_F(Processes, TypeCanAskForLongerRetention) {
    EXPECT_EQ(module->schema().find_process("meter")->keep_output_seconds, 3600);
    EXPECT_EQ(module->schema().find_process("meter")->keep_output_records, 5000);
}

TEST_F(Processes, StateIsCarriedOverByHookOrByName) {
    meter.handle(encode_message(Add{1500}));
    DrivenProcess hooked(module, "hooked");
    DrivenProcess grown(module, "grown");
    ASSERT_EQ(hooked.take_over(meter), std::nullopt);
    ASSERT_EQ(grown.take_over(meter), std::nullopt);
    EXPECT_EQ(hooked.save(), encode_value(MeterInKilowattHours{1.5}));
    EXPECT_EQ(grown.save(), encode_value(MeterWithHistory{.watt_hours = 1500}));
}

TEST_F(Processes, RollingBackPastAHookMayNotResetWhatItConverted) {
    DrivenProcess hooked(module, "hooked");
    DrivenProcess grown(module, "grown");
    EXPECT_THAT(meter.take_over(hooked).value_or(""), HasSubstr("Meter.watt_hours would be reset"));
    EXPECT_EQ(meter.take_over(grown), std::nullopt);
}

TEST_F(Processes, HookThatThrowsIsAProblem) {
    meter.handle(encode_message(Add{-1}));
    EXPECT_EQ(DrivenProcess(module, "hooked").take_over(meter), "the upgrade threw: negative");
}

void define_twice(Types& types) {
    types.process<Meter, Tour, Forward, Add>("meter");
    types.process<MeterWithHistory>("meter");
}
void define_with_slash(Types& types) {
    types.process<Meter, Tour, Forward, Add>("a/b");
}
void define_and_throw(Types& /*types*/) {
    throw std::logic_error("oops");
}

TEST(Definition, MistakeIsNamed) {
    const auto refuses = [](const char* cause) { return ThrowsMessage<std::runtime_error>(HasSubstr(cause)); };
    EXPECT_THAT([] { Module::linked(&module_entry<&define_twice>); }, refuses("\"meter\" is defined twice"));
    EXPECT_THAT([] { Module::linked(&module_entry<&define_with_slash>); }, refuses("\"a/b\" must be 1 to 64 letters"));
    EXPECT_THAT([] { Module::linked(&module_entry<&define_and_throw>); }, refuses("TANDEM_MODULE threw: oops"));
}

// Stored journals and snapshots depend on these bytes.
TEST(Encoding, IsStable) {
    EXPECT_EQ(encode_message(Add{-65}), "\x0C\xDA\x6A\xCB\x81\x01");
    EXPECT_EQ(encode_value(std::vector<std::uint16_t>{0x0201, 0x0403}), "\x02\x01\x02\x03\x04");
}

}  // namespace
}  // namespace tandem
