// Deploys to a shard that has more processes than one entry may visit.
#include "runtime/versions.hpp"

namespace tandem::rig::large_deploys {

struct Add {
    std::int64_t amount = 0;
};
TANDEM_FIELDS(Add, amount)
struct Leave {};
TANDEM_FIELDS(Leave)

std::int64_t& conversions() {
    static std::int64_t count = 0;
    return count;
}

struct Purse {
    std::int64_t cents = 0;
    std::string ballast = std::string(3000, '.');
    void on(Context& /*context*/, const Add& add) { cents += add.amount; }
    static void on(Context& context, const Leave& /*leave*/) { context.exit(); }
};
TANDEM_FIELDS(Purse, cents, ballast)

// It refuses a debt, and would be off by ten if it were converted twice or not at all.
struct Wallet {
    std::int64_t mills = 0;
    void upgrade(const Purse& purse) {
        ++conversions();
        if (purse.cents < 0) throw std::domain_error("a debt");
        mills = 10 * purse.cents;
    }
    void on(Context& /*context*/, const Add& add) { mills += 10 * add.amount; }
    static void on(Context& context, const Leave& /*leave*/) { context.exit(); }
};
TANDEM_FIELDS(Wallet, mills)

void with_another_type(Types& types) {
    hooked<Wallet, Purse, Add, Leave>(types);
    types.process<Wallet, Add, Leave>("other");
}

class LargeDeploy : public Versions {
protected:
    static constexpr int count = 1500;
    static constexpr int copies = 2;

    LargeDeploy() {
        deploy(version<plain<Purse, Add, Leave>>());
        for (int key = 0; std::ssize(names) < count; ++key) {
            std::string name = "p/" + std::to_string(key);
            if (first_shard_of(name, shard_count) == 0) names.push_back(std::move(name));
        }
        // With numbers, since an idempotency key for each would only slow the rig's snapshots.
        for (const std::string& name : names) rig.ask(request::Input{name, ProducerId{1}, 1, encode_message(Add{1})});
        rig.pass(2s);
        conversions() = 0;
    }

    bool goes_on(const auto& request) { return is<answer::Unfinished>(rig.ask(0, request)); }
    // Returns the last answer, and checks that no request did much.
    answer::Any finish(const auto& request) {
        for (;;) {
            const std::int64_t before = conversions();
            answer::Any answer = rig.ask(0, request);
            EXPECT_LE(conversions() - before, copies * count / 2);
            if (!is<answer::Unfinished>(answer)) return answer;
        }
    }
    void begin_switch() {
        ASSERT_TRUE(is<answer::Modules>(finish(binding)));
        prepare(binding.module);
        conversions() = 0;
        ASSERT_TRUE(goes_on(request::Switch{binding.module, deploys}));
    }
    ModuleHash module_of(const std::string& name) {
        return std::get<answer::State>(rig.ask(request::Read{name})).module;
    }

    std::vector<std::string> names;  // A walk begins with the last.
    const request::Check binding{version<hooked<Wallet, Purse, Add, Leave>>()};
    const request::DryCheck dry{binding};
};

TEST_F(LargeDeploy, TheCheckTriesEveryStateOnceInSlices) {
    ASSERT_TRUE(goes_on(dry));
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Modules>(finish(dry)));
    EXPECT_EQ(conversions(), copies * count);
}

TEST_F(LargeDeploy, TheCheckMissesNoProcessThatIsMovedInTheTable) {
    rig.input(names[count / 2], Add{-5});
    ASSERT_TRUE(goes_on(dry));
    for (int place = count - 1; place > count - 300; --place) rig.ask(0, request::Erase{names[place], rig.fresh_key()});
    for (int place = 0; place < 20; ++place) rig.ask(0, request::Erase{names[place], rig.fresh_key()});
    EXPECT_THAT(refusal(finish(dry)), HasSubstr("a debt"));
}

TEST_F(LargeDeploy, TheSecondPassTriesOnlyWhatHasChangedAndMissesNoneOfThat) {
    ASSERT_TRUE(goes_on(dry));
    EXPECT_TRUE(is<answer::Saved>(rig.input(names.back(), Add{-5})));
    rig.pass(3s);
    ASSERT_TRUE(is<answer::Modules>(finish(dry)));
    conversions() = 0;
    EXPECT_THAT(refusal(finish(binding)), HasSubstr("a debt"));
    EXPECT_EQ(conversions(), copies);
}

TEST_F(LargeDeploy, APassOfAnotherModuleSparesNothing) {
    ASSERT_TRUE(is<answer::Modules>(finish(request::DryCheck{{version<with_another_type>()}})));
    conversions() = 0;
    ASSERT_TRUE(is<answer::Modules>(finish(binding)));
    EXPECT_EQ(conversions(), copies * count);
}

TEST_F(LargeDeploy, TheSecondPassBindsFromItsBeginningAndLetsGoIfItRefuses) {
    rig.input(names.front(), Add{-5});
    ASSERT_TRUE(goes_on(binding));
    EXPECT_TRUE(is<answer::Busy>(rig.input(names.back(), Add{-5})));
    EXPECT_THAT(refusal(finish(binding)), HasSubstr("a debt"));
    EXPECT_TRUE(is<answer::Saved>(rig.input(names.back(), Add{-5})));
}

TEST_F(LargeDeploy, APassWhoseLeaseHasRunOutBeginsAgain) {
    ASSERT_TRUE(goes_on(binding));
    rig.pass(check_lease + 2s);
    EXPECT_TRUE(is<answer::Saved>(rig.input(names.back(), Add{-5})));
    EXPECT_THAT(refusal(finish(binding)), HasSubstr("a debt"));
}

TEST_F(LargeDeploy, EachStateIsConvertedOnceByItsNextEventOrByTheWalk) {
    begin_switch();
    EXPECT_NE(module_of(names.front()), binding.module);
    restart_from_snapshots();
    EXPECT_TRUE(is<answer::Saved>(rig.input(names.front(), Add{2})));
    EXPECT_EQ(rig.state<Wallet>(names.front()).mills, 30);
    EXPECT_TRUE(is<answer::Modules>(finish(request::Switch{binding.module, deploys})));
    EXPECT_EQ(conversions(), copies * count);
    EXPECT_EQ(rig.state<Wallet>(names.front()).mills, 30);
    for (int place = 1; place < count; place += 50) EXPECT_EQ(rig.state<Wallet>(names[place]).mills, 10);
}

TEST_F(LargeDeploy, AStateThatCannotBeConvertedParksOnItsEventAndLosesNothing) {
    rig.input(names.front(), Add{-5});
    prepare(binding.module);  // As if the check's lease had run out before.
    ASSERT_TRUE(goes_on(request::Switch{binding.module, deploys}));
    rig.input(names.front(), Add{1});
    finish(request::Switch{binding.module, deploys});
    const ProcessSummary summary = rig.summary(names.front());
    EXPECT_THAT(summary.parked.value_or(Parking{}).reason, HasSubstr("a debt"));
    EXPECT_EQ(summary.mail, 1);
    EXPECT_EQ(rig.state<Purse>(names.front()).cents, -4);
}

TEST_F(LargeDeploy, NoStateSkipsAModule) {
    begin_switch();
    const ModuleHash third = version<plain<Wallet, Add, Leave>>();
    prepare(third);
    while (goes_on(request::Switch{third, deploys})) continue;
    EXPECT_EQ(module_of(names.front()), third);
    EXPECT_EQ(rig.state<Wallet>(names.front()).mills, 10);
}

TEST_F(LargeDeploy, ABackupHasOnlyConvertedStates) {
    begin_switch();
    EXPECT_TRUE(is<answer::Done>(finish(request::OpenCut{CutId{1}})));
    EXPECT_EQ(conversions(), copies * count);
}

}  // namespace tandem::rig::large_deploys
