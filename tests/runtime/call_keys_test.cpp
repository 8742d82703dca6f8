// Services remember keys, so a call's key must outlast upgrades, deploys and restores.
#include <fmt/format.h>

#include "base/protocol_12.hpp"
#include "module/module.hpp"
#include "module/schema/call_names.hpp"
#include "runtime/versions.hpp"

namespace tandem::rig {
namespace {

struct Receipt {};
TANDEM_FIELDS(Receipt)
struct ForBill {};
TANDEM_FIELDS(ForBill)

// A request of that name, in a namespace of its own, whose calls are named by that type.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define REQUEST(space, Request, ...)        \
    namespace space {                       \
    struct Request {                        \
        __VA_ARGS__ idempotency_key{};      \
    };                                      \
    TANDEM_FIELDS(Request, idempotency_key) \
    }
// NOLINTEND(bugprone-macro-parentheses)

namespace by_enum {
enum class Month : std::uint8_t { none, may, june };
}
namespace by_longer_enum {
enum class Month : std::uint8_t { none, april, may, june };
}
namespace by_struct {
struct Invoice {
    int year = 0;
};
TANDEM_FIELDS(Invoice, year)
}  // namespace by_struct
namespace by_wider_struct {
struct Invoice {
    int year = 0;
    int copy = 0;
};
TANDEM_FIELDS(Invoice, year, copy)
}  // namespace by_wider_struct

REQUEST(by_text, Payment, std::string)
REQUEST(by_optional, Payment, std::optional<std::string>)
REQUEST(by_optional, Charge, std::optional<std::string>)
REQUEST(by_optional, Refund, std::optional<std::string>)
REQUEST(by_unsigned, Payment, std::uint32_t)
REQUEST(by_signed, Payment, std::int64_t)
REQUEST(by_optional_number, Payment, std::optional<std::int64_t>)
REQUEST(by_floating, Payment, double)
REQUEST(by_either, Payment, std::variant<std::int64_t, std::string>)
REQUEST(by_enum, Payment, Month)
REQUEST(by_longer_enum, Payment, Month)
REQUEST(by_struct, Payment, Invoice)
REQUEST(by_wider_struct, Payment, Invoice)

bool& throws_on_replay() {
    static bool throws = false;
    return throws;
}

std::string& last_refusal() {
    static std::string why;
    return why;
}

// It passes on each request as it is.
struct Payer {
    template <class Request>
    requires requires(Request request) { request.idempotency_key; }
    static void on(Context& ctx, const Request& request) {
        if (throws_on_replay()) throw std::runtime_error("on a whim");
        ctx.ask("market/pay", request, 1h, ForBill{});
    }
    static void on(Context& /*ctx*/, const Receipt& /*receipt*/, const ForBill& /*bill*/) {}
    static void on(Context& /*ctx*/, const Undelivered& refusal, const ForBill& /*bill*/) {
        last_refusal() = refusal.why;
    }
    static void on(Context& /*ctx*/, Timeout /*timeout*/, const ForBill& /*bill*/) {}
};
TANDEM_FIELDS(Payer)

template <class Request>
void paying_by(Types& types) {
    types.process<Payer, Request, Receipt, ForBill>("p", ignoring<Late<Receipt>>);
    types.service<Request, Receipt>("market");
    if constexpr (std::same_as<Request, by_optional::Refund>) types.service<by_text::Payment, Receipt>("market");
}

constexpr ShardId home = 0;
constexpr wire::Fixed64 origin{0xABCDEF};

class CallKeys : public Versions {
protected:
    template <class Request>
    void begin_with(Protocol protocol = newest_protocol) {
        std::destroy_at(&rig);
        std::construct_at(&rig, version<&paying_by<Request>>(), protocol);
        take_calls(origin);
    }

    // The keys of the calls that are new.
    std::vector<std::string> take_calls(wire::Fixed64 salt) {
        const auto taken = std::get<answer::CallsTaken>(rig.ask(home, request::TakeCalls{"market", 100, {}, salt}));
        std::vector<std::string> keys;
        for (wire::Reader in(taken.calls); !in.done();) {
            const CallKey key = wire::Reader(in.get<KeptRecord>().message).get<ServiceCall>().key;
            keys.push_back(fmt::format("{:016x}{:016x}", static_cast<std::uint64_t>(key.high),
                                       static_cast<std::uint64_t>(key.low)));
        }
        return keys;
    }

    // It deploys the request's module, unless that runs.
    template <class Request>
    std::string key_of(const Request& request, wire::Fixed64 gateways_salt = origin) {
        const ModuleHash module = version<&paying_by<Request>>();
        prepare(module);
        for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Switch{module, deploys});
        EXPECT_TRUE(is<answer::Saved>(
            rig.ask(request::Input{p, producer_id(std::to_string(deploys)), 0, encode_message(request)})));
        const std::vector<std::string> keys = take_calls(gateways_salt);
        return keys.at(keys.size() - 1);  // Earlier calls may be handed out again, and come first.
    }

    template <class Request>
    std::string first_key_of(const Request& request, Protocol protocol) {
        begin_with<Request>(protocol);
        return key_of(request);
    }

    std::string back_up() {
        constexpr CutId cut{7};
        rig.ask(home, request::OpenCut{cut});
        rig.ask(home, request::AdvanceCut{cut, CutStep::take});
        rig.ask(home, request::AdvanceCut{cut, CutStep::seal});
        return std::string(std::get<answer::CutPage>(rig.ask(home, request::ReadCut{cut, {}, 1'000'000})).bytes);
    }

    // Into a new cluster, which has a salt and a first module of its own.
    void restore(const std::string& backup, const std::vector<ModuleHash>& modules) {
        std::destroy_at(&rig);
        std::construct_at(&rig, version<&paying_by<by_signed::Payment>>());
        rig.log(home, event::OfferSalt{wire::Fixed64{1}});
        take_calls(wire::Fixed64{1});
        rig.ask(home, request::Restore{RestoreStep::begin});
        for (const ModuleHash module : modules) {
            prepare(module);
            for (ShardId shard = 0; shard < shard_count; ++shard) rig.ask(shard, request::Switch{module, deploys});
        }
        ASSERT_TRUE(is<answer::Done>(rig.ask(home, request::RestorePart{{}, 0, backup})));
        rig.ask(home, request::Restore{RestoreStep::finish});
        rig.ask(home, request::Restore{RestoreStep::release});
        take_calls(wire::Fixed64{1});
    }
};

// The code of 0.6.0 gave these. Never change one.
TEST_F(CallKeys, AreThoseThatTheFirstReleaseWithServicesGave) {
    for (const Protocol protocol : {oldest_protocol, newest_protocol}) {
        EXPECT_EQ(first_key_of(by_text::Payment{"A7"}, protocol), "74ca7bf8758dcc682a346796f174dde3");
        EXPECT_EQ(first_key_of(by_optional::Payment{"A7"}, protocol), "715c9fa1abb07fdfc0feeabed578d571");
        EXPECT_EQ(first_key_of(by_unsigned::Payment{7}, protocol), "a655166c3ab0578e0127338066e0d7db");
        EXPECT_EQ(first_key_of(by_signed::Payment{7}, protocol), "24ad000e4599dfccbfc3461addaf6c6c");
        EXPECT_EQ(first_key_of(by_optional_number::Payment{7}, protocol), "043927b91ae5d36e007c2996f0b1c755");
        EXPECT_EQ(first_key_of(by_enum::Payment{by_enum::Month::may}, protocol), "96779657e5c3ed56fe841459fad37463");
        EXPECT_EQ(first_key_of(by_struct::Payment{{2027}}, protocol), "77ca2c43dcb97438c452ff9aca3c4847");
        EXPECT_EQ(first_key_of(by_optional::Payment{}, protocol), "4ed85e3378eccc7d3b525128bf106839");
        if (protocol < since::refused_zero_names) {
            EXPECT_EQ(first_key_of(by_signed::Payment{}, protocol), "dd8a2d3531f33a3cefcbee3c9b9fb33f");
        }
        EXPECT_EQ(first_key_of(by_text::Payment{}, protocol), "54230d73b007e45bbb7321786617401e");
        EXPECT_EQ(key_of(by_text::Payment{}), "4748b8d685929030873bf24b07a161f8");
    }
}

TEST_F(CallKeys, AnOptionalThatHoldsABlankIsNoNameAndShiftsNoOtherKey) {
    const std::string unnamed = first_key_of(by_optional::Payment{}, oldest_protocol);
    const std::string blank = first_key_of(by_optional::Payment{""}, newest_protocol);
    EXPECT_NE(key_of(by_optional::Payment{""}), blank);
    EXPECT_EQ(key_of(by_optional::Payment{}), unnamed);
    const std::string zero = first_key_of(by_optional_number::Payment{0}, since::refused_zero_names - 1);
    EXPECT_NE(key_of(by_optional_number::Payment{0}), zero);
}

TEST_F(CallKeys, TheNumberZeroIsTakenNeitherForANameNorForNone) {
    const auto expect_refusal = [&]<class Request>(const Request& request) {
        begin_with<Request>();
        rig.ask(request::Input{p, producer_id("client"), 0, encode_message(request)});
        EXPECT_THAT(take_calls(origin), testing::IsEmpty());
        EXPECT_THAT(rig.summary(p).parked.value_or(Parking{}).reason, testing::HasSubstr("idempotency key is 0"));
    };
    expect_refusal(by_unsigned::Payment{0});
    expect_refusal(by_floating::Payment{0});
    expect_refusal(by_optional_number::Payment{0});
    expect_refusal(by_either::Payment{std::int64_t{0}});
    expect_refusal(by_enum::Payment{});
    expect_refusal(by_struct::Payment{});
    EXPECT_NE(first_key_of(by_optional_number::Payment{}, newest_protocol), "");
}

// As when the first gateway wakes from a pause, and knows of no other attempt.
TEST_F(CallKeys, ARefusalIsDoubtedOnceItsCallHasBeenHandedOutAgain) {
    for (const bool is_repeated : {false, true}) {
        begin_with<by_text::Payment>();
        rig.ask(request::Input{p, producer_id("client"), 0, encode_message(by_text::Payment{"A7"})});
        const auto taken = std::get<answer::CallsTaken>(rig.ask(home, request::TakeCalls{"market", 100, {}, origin}));
        const std::uint64_t ask = wire::Reader(taken.calls).get<KeptRecord>().number;
        rig.pass(1s);
        if (is_repeated) {
            ASSERT_THAT(take_calls(origin), testing::SizeIs(1));
        }
        last_refusal().clear();
        rig.ask(home, request::AnswerCall{p, ask, "market/pay", taken.since, taken.module, {}, "Payment", "403"});
        EXPECT_EQ(last_refusal(), is_repeated ? "403 (the call may have taken effect)" : "403");
    }
}

TEST_F(CallKeys, ANameKeepsItsKeyWhenADeployChangesItsType) {
    const auto expect_one_key = [&](const auto& first, const auto&... later) {
        const std::string key = first_key_of(first, newest_protocol);
        const auto expect_same = [&](const auto& request) {
            EXPECT_EQ(key_of(request), key) << typeid(request).name();
            restart_from_snapshots();
        };
        (expect_same(later), ...);
        expect_same(first);
    };
    expect_one_key(by_text::Payment{"A7\xFF"}, by_optional::Payment{"A7\xFF"});
    expect_one_key(by_optional::Payment{"A7"}, by_text::Payment{"A7"});
    expect_one_key(by_text::Payment{"A7"}, by_optional::Charge{"A7"});
    expect_one_key(by_unsigned::Payment{7}, by_signed::Payment{7}, by_optional_number::Payment{7});
    expect_one_key(by_signed::Payment{-7}, by_floating::Payment{-7}, by_either::Payment{-7});
    expect_one_key(by_floating::Payment{7}, by_optional_number::Payment{7});
    expect_one_key(by_text::Payment{"A7"}, by_either::Payment{"A7"});
    expect_one_key(by_either::Payment{"A7"}, by_optional::Payment{"A7"});
    expect_one_key(by_text::Payment{"A7"}, by_optional::Refund{"A7"});
    expect_one_key(by_enum::Payment{by_enum::Month::may}, by_longer_enum::Payment{by_longer_enum::Month::may});
    expect_one_key(by_struct::Payment{{2027}}, by_wider_struct::Payment{{2027, 0}});
}

TEST_F(CallKeys, ANameThatOnlyTheNewTypeHoldsHasAKeyOfItsOwnAndKeepsIt) {
    const std::string may = first_key_of(by_enum::Payment{by_enum::Month::may}, newest_protocol);
    EXPECT_NE(key_of(by_longer_enum::Payment{by_longer_enum::Month::april}), may);

    const std::string one = first_key_of(by_unsigned::Payment{1}, newest_protocol);
    const std::string negative = key_of(by_signed::Payment{-1});  // It has the bytes of the first.
    EXPECT_NE(negative, one);
    EXPECT_EQ(key_of(by_optional_number::Payment{-1}), negative);
    EXPECT_NE(key_of(by_floating::Payment{1.5}), one);
}

TEST_F(CallKeys, ABackupKeepsTheEarlierTypesOfNames) {
    const std::string key = first_key_of(by_text::Payment{"A7"}, newest_protocol);
    key_of(by_optional::Payment{"other"});
    restore(back_up(), {version<&paying_by<by_text::Payment>>(), version<&paying_by<by_optional::Payment>>()});
    EXPECT_EQ(key_of(by_optional::Payment{"A7"}), key);
}

TEST_F(CallKeys, ABackupFromBeforeTheServiceHasItsSaltAndSoHasACallBeforeAnyGatewayAsks) {
    const std::string key = first_key_of(by_text::Payment{}, oldest_protocol);
    std::destroy_at(&rig);
    std::construct_at(&rig);
    rig.log(home, event::OfferSalt{origin});
    const std::string backup = back_up();
    EXPECT_EQ(key_of(by_text::Payment{}), key);

    restore(backup, {first_version});
    rig.log(home, event::OfferSalt{wire::Fixed64{1}});
    EXPECT_EQ(key_of(by_text::Payment{}, wire::Fixed64{1}), key);
}

// It cannot be told from the repeat of that call, which must not take effect twice. See docs/promises.md.
TEST_F(CallKeys, AnUnnamedCallGetsTheKeyOfAnEqualOneThatARestoreHasUndone) {
    first_key_of(by_text::Payment{}, newest_protocol);
    const std::string backup = back_up();
    const std::string undone = key_of(by_text::Payment{});
    restore(backup, {version<&paying_by<by_text::Payment>>()});
    EXPECT_EQ(key_of(by_text::Payment{}), undone);
}

// Two equal bills have been paid under counted keys, and then the first of those events fails on a replay.
class KeysAfterAFailedReplay : public CallKeys {
protected:
    KeysAfterAFailedReplay() {
        begin_with<by_text::Payment>();
        rig.drops_notes = true;
        for (int bill = 0; bill < 2; ++bill) paid.push_back(new_key());
        throws_on_replay() = true;
        rig.restart(home);
        throws_on_replay() = false;
    }
    std::string new_key() {
        rig.input(p, by_text::Payment{});
        return take_calls(origin).back();
    }

    std::vector<std::string> paid;
};

TEST_F(KeysAfterAFailedReplay, ASkipLeavesTheLaterEventItsKey) {
    rig.ask(request::Resume{p, true, rig.fresh_key()});
    EXPECT_THAT(take_calls(origin), ElementsAre(paid[1]));
    EXPECT_THAT(paid, testing::Not(testing::Contains(new_key())));
}

TEST_F(KeysAfterAFailedReplay, AKillFreesNone) {
    rig.ask(request::Kill{p, rig.fresh_key()});
    EXPECT_THAT(paid, testing::Not(testing::Contains(new_key())));
}

TEST_F(KeysAfterAFailedReplay, EventsThatRunAgainGetTheirOwn) {
    rig.ask(request::RunAgain{p, rig.fresh_key()});
    EXPECT_EQ(take_calls(origin), paid);
}

}  // namespace
}  // namespace tandem::rig
