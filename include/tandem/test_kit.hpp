// Runs your processes on a simulated cluster, inside one thread of a test: Tandem's own replication and runtime, on a
// seeded network, disk and clock. The same seed and the same calls always give the same run.
//
//     extern "C" const tandem::abi::Module* meters();  // From tandem_add_static_module(meters ...).
//     tandem::TestCluster cluster(meters, {.seed = 7});
//
// Time passes only inside a call that waits. One that cannot finish throws std::runtime_error with the cause and the
// seed.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>

#include "tandem/context.hpp"

namespace tandem {

struct TestOptions {
    std::uint64_t seed = 1;  // Decides the network's and disks' delays, and ctx.random().
    int boxes = 5;
    std::optional<Time> start{};  // What now() is once the cluster has started. By default, a fixed day in 2027.
};

// One attempt to call an outside service, as the service sees it.
struct ServiceAttempt {
    std::string path;  // What follows the service's name, such as "/pay".
    std::string key;   // The same in every attempt of one call.
};

// What a test's service throws in place of an answer such as 402.
class ServiceRefusal : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

class TestCluster {
public:
    explicit TestCluster(abi::Entry module, TestOptions options = {});
    // From a built module, such as the one that runs in production now.
    explicit TestCluster(const std::filesystem::path& module_file, TestOptions options = {});
    TestCluster(const TestCluster&) = delete;
    TestCluster& operator=(const TestCluster&) = delete;
    ~TestCluster();

    // Starts an input on its way. As a real client does, the kit numbers it and sends it again until it is saved.
    template <class Message>
    void submit(std::string_view process, const Message& message) {
        submit_encoded(process, encode_message(message));
    }

    // Submits an input, and waits for the handler's reply.
    template <class Reply, class Message>
    Reply call(std::string_view process, const Message& message) {
        Reply reply{};
        const std::string bytes = call_encoded(process, encode_message(message), fingerprint_of<Reply>);
        require_decoded(decode_value(bytes, reply), name_of<Reply>);
        return reply;
    }

    // Submits an input and waits. The result is set if the input is internal, cannot start its process, or is turned
    // down by the handler. After `submit` or `call`, any of those throws.
    template <class Message>
    std::optional<std::string> why_refused(std::string_view process, const Message& message) {
        return why_refused_encoded(process, encode_message(message));
    }

    // As `tandem deploy`, with what `--drop` would name. Throws the reason if it is refused, and nothing has changed.
    void deploy(abi::Entry module, const std::vector<std::string>& drops = {});
    void deploy(const std::filesystem::path& module_file, const std::vector<std::string>& drops = {});
    // As `tandem resume`: runs the event that failed again or, with `skip`, drops it. Throws unless it is parked.
    void resume(std::string_view process, bool skip = false);
    // As `tandem cancel`. False if the process waits for nothing, or is not running.
    bool cancel(std::string_view process);

    // As `tandem table set`: waits until every process has the value.
    template <class Table>
    void set_table(std::string_view name, const Table& value) {
        set_encoded_table(name, encode_message(value));
    }

    // As `tandem service set`. `answer(attempt, request)` stands for the service, and returns a std::optional of the
    // reply. An empty one is a failure such as 503, after which the call is tried again.
    template <class Request, class Answer>
    void serve(std::string_view service, Answer answer) {
        serve_encoded(service, fingerprint_of<Request>,
                      [answer](const ServiceAttempt& attempt, std::string_view bytes) {
                          const auto reply = answer(attempt, decode_message<Request>(bytes).value());
                          return reply ? encode_message(*reply) : std::string();
                      });
    }

    // Waits until every input is saved. The messages that they caused may still be on their way.
    void run_until_saved();
    void run_for(std::chrono::microseconds time);
    // Waits until every input is saved, then sets all clocks forward: far quicker than running for days.
    void skip(std::chrono::microseconds time);

    // What a handler that ran at this moment would get from ctx.now().
    [[nodiscard]] Time now() const;

    // Boxes are numbered from 0.
    int primary_of(std::string_view process);
    void kill(int box);                                   // Silently, with the loss of whatever it had not synced.
    void restart(int box);                                // From its disk.
    void pause(int box, std::chrono::microseconds time);  // Returns at once; the box wakes by itself.

    // These wait for the process's primary to answer.
    bool is_running(std::string_view process);
    std::optional<std::string> why_parked(std::string_view process);  // Set if a handler threw.
    std::vector<std::string> logs(std::string_view process);          // The kept lines of ctx.log, oldest first.

    template <class Process>
    Process state(std::string_view process) {
        Process state{};
        require_decoded(decode_value(encoded_state(process), state), name_of<Process>);
        return state;
    }

    // The records of one type among those that the process's output still keeps, oldest first.
    template <class Record>
    std::vector<Record> output(std::string_view process) {
        std::vector<Record> records;
        for (const std::string& bytes : encoded_output(process)) {
            if (auto record = decode_message<Record>(bytes)) records.push_back(std::move(*record));
        }
        return records;
    }

private:
    friend class JsonCluster;  // For tests in TypeScript.
    class Simulation;

    using EncodedService = std::function<std::string(const ServiceAttempt&, std::string_view request)>;

    void serve_encoded(std::string_view service, std::uint32_t request_fingerprint, EncodedService answer);
    void submit_encoded(std::string_view process, std::string_view message);
    std::string call_for_any_reply(std::string_view process, std::string_view message);
    std::string call_encoded(std::string_view process, std::string_view message, std::uint32_t reply_fingerprint);
    std::optional<std::string> why_refused_encoded(std::string_view process, std::string_view message);
    void set_encoded_table(std::string_view name, std::string_view message);
    std::string encoded_state(std::string_view process);
    std::vector<std::string> encoded_output(std::string_view process);
    void require_decoded(bool decoded, std::string_view type) const;

    std::unique_ptr<Simulation> simulation_;
};

}  // namespace tandem
