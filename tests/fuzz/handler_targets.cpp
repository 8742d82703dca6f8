// What a node makes of transcripts of its handlers, and of the requests by which their calls to services are made.
#include "module/module.hpp"
#include "node_runs.hpp"
#include "protocol/transcript.hpp"
#include "runtime/execute/transcriber.hpp"

namespace tandem::fuzz {
namespace {

using namespace std::chrono_literals;

std::string inputs_that_tell_clients() {
    using enum rig::Verb;
    std::string logged;
    std::uint64_t number = 0;
    for (const rig::Script& script : {rig::Script{{{emit, 2, "text"}, {reply}}},
                                      {{{send, 0, rig::name_on(0, 1)}, {emit, 1}, {exit}}},
                                      {{{defer, 0, rig::name_on(0)}}},
                                      {{{settle, 5}}}}) {
        const std::string input =
            frames_of<request::Any>(request::Input{rig::name_on(0), {}, ++number, encode_message(script)});
        logged += frames_of<event::Any>(event::Request{{}, number, input}, event::Tick{});
    }
    return logged;
}

std::string orders_to_follow(std::optional<ByteView> lines) {
    const std::string consumer = frames_of<request::Any>(request::PutConsumer{{"c", "w/"}});
    static const std::string entry = entry_of(2, inputs_that_tell_clients());
    return order_to_execute(1, begin_upgraded() + frames_of<event::Any>(event::Request{{}, 9, consumer})) +
           frames_of<to_node::Any>(to_node::Execute{entry, lines}) +
           order_to_execute(3, frames_of<event::Any>(event::Tick{}), 0, 1h);
}

// The input is the transcript of an entry that emits, replies and defers.
bool transcript(ByteView input) {
    return copies_agree(orders_to_follow(input), rig::test_module);
}

Seeds transcript_seeds() {
    namespace line = runtime::line;
    Seeds seeds;
    FedNode node(rig::test_module);
    node.load(0, "");
    node.obey(orders_to_follow(std::nullopt), [&](const from_node::Executed& executed) {
        for (wire::Reader made(executed.transcripts); !made.done();) {
            if (const ByteView lines = made.get<Transcript>().lines; !lines.empty()) seeds.emplace_back(lines);
        }
    });
    TANDEM_CHECK(!seeds.empty());
    const std::string record = encode_message(rig::Report{1, std::string(600, 'r')});
    const std::string others = frames_of<line::Any>(line::AtAddressee{{0, 1}}, line::Failure{"why"},
                                                    line::Heading{1, {7, 1}, rig::name_on(0, 2)}, line::Record{record},
                                                    line::Overran{}, line::AtAddressee{{2, 1}}, line::PutOff{});
    Buffer packed;
    seeds.emplace_back(pack_events(others, packed));
    seeds.push_back(others);
    return seeds;
}

struct ServiceAsker {
    std::string heard;

    void on(Context& context, const rig::Report& report) {
        context.ask("bank/pay", report, 5s, rig::v1::Pay{report.number});
        if (report.number == 3) context.exit();
    }
    void on(Context& context, const rig::v1::PayLater& reply, const rig::v1::Pay& /*purpose*/) { context.emit(reply); }
    void on(Context& /*context*/, const Undelivered& refusal, const rig::v1::Pay& /*purpose*/) { heard = refusal.why; }
    void on(Context& /*context*/, Timeout /*timeout*/, const rig::v1::Pay& /*purpose*/) { heard = "nothing"; }
    void on(Context& /*context*/, const Late<rig::v1::PayLater>& late) { heard = late.reply.to; }
};
TANDEM_FIELDS(ServiceAsker, heard)

void define_service_asker(Types& types) {
    types.process<ServiceAsker, rig::Report, rig::v1::PayLater, rig::v1::Pay>("w");
    types.service<rig::Report, rig::v1::PayLater>("bank");
}

std::shared_ptr<const Module> asking_module(ModuleHash /*any*/) {
    static const std::shared_ptr<const Module> asking = Module::linked(&module_entry<&define_service_asker>);
    return asking;
}

// The input is requests, to a shard whose processes call a service.
bool service_calls(ByteView input) {
    return copies_agree_on_requests(input, asking_module);
}

// An ask's id is drawn at random, so the answers are made from the calls that a node hands out.
Seeds service_call_seeds() {
    std::string all;
    const auto add = [&](const auto& request) { all += wire::encode(frames_of<request::Any>(request)); };
    for (const std::uint32_t number : {1, 2})
        add(request::Input{rig::name_on(0), {}, number, encode_message(rig::Report{number})});
    const request::TakeCalls take{.service = "bank", .most = 5, .quota_bytes = 4000, .trouble = "503"};
    add(take);

    std::string reply = encode_message(rig::v1::PayLater{"paid"});
    const auto ignore = [](const auto& /*other*/) {};
    const auto on_calls = [&](const answer::CallsTaken& taken) {
        for (wire::Reader calls(taken.calls); !calls.done();) {
            const auto call = calls.get<KeptRecord>();
            add(request::AnswerCall{call.process, call.number, "bank/pay", taken.since, taken.module,
                                    std::exchange(reply, {}), "Report", "the second is refused"});
            add(take);
            add(request::ListCalls{});
        }
    };
    const auto on_answer = [&](const output::Answer& answer) {
        wire::for_each_frame<answer::Any>(answer.payload, wire::Overloaded{on_calls, ignore});
    };
    FedNode node(asking_module);
    node.load(0, "");
    wire::Reader so_far(all);
    node.obey(frames_of<to_node::Any>(to_node::Lead{}) + orders_for_requests(so_far),
              [&](const from_node::Executed& executed) {
                  wire::for_each_frame<output::Any>(executed.outputs, wire::Overloaded{on_answer, ignore});
              });
    TANDEM_CHECK(reply.empty());
    return {all};
}

}  // namespace

std::vector<Target> handler_targets() {
    return {{"transcript", transcript, transcript_seeds}, {"service_calls", service_calls, service_call_seeds}};
}

}  // namespace tandem::fuzz
