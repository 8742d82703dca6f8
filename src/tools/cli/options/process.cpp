// The options of the commands that work with a process.
#include "tools/cli/name_pattern.hpp"
#include "tools/cli/options/command_line.hpp"
#include "tools/cli/process_commands.hpp"
#include "tools/cli/waiting_commands.hpp"

namespace tandem::cli {
namespace {

struct ProcessArguments {
    SendOptions send;
    TailOptions tail;
    std::string name;
    FailedEvent failed_event;
    bool follow = false;
    bool all = false;
};

using ActOnName = void (*)(Session& session, const std::string& name);

// With --all it still needs a prefix, so that no slip can end every process.
void add_ending(CommandLine& line, ProcessArguments& given, const char* name, const char* summary, ActOnName on_one,
                ActOnName on_all) {
    CLI::App& command = line.remote(line.root(), name, summary, [&given, on_one, on_all](Session& session) {
        if (given.name.empty()) throw std::runtime_error("NAME cannot be empty. With --all, '*' means every process");
        given.all ? on_all(session, read_prefix(given.name)) : on_one(session, read_process_name(given.name));
    });
    command.add_option("NAME", given.name, "The process, such as job/17. With --all, the start of their names")
        ->required();
    command.add_flag("--all", given.all, "Every process whose name starts so");
    // A mistake in the name is told before a missing cluster is.
    command.parse_complete_callback([&given] {
        if (!given.all) std::ignore = read_process_name(given.name);
    });
}

}  // namespace

void add_process_name(CLI::App& command, std::string& name) {
    as_process_name(command.add_option("NAME", name, "The process, such as meter/17"))->required();
}

void add_process_commands(CommandLine& line) {
    auto& given = line.keep<ProcessArguments>();
    line.begin_heading("Work with a process");
    CLI::App& send = line.remote(line.root(), "send", "Give a process an input, exactly once",
                                 [&](Session& session) { cli::send(session, given.send); });
    add_process_name(send, given.send.process);
    send.add_option("MESSAGE", given.send.message, "The message's type, such as Reading")->required();
    send.add_option("JSON", given.send.body, "Its fields, or - to read them from standard input")
        ->capture_default_str();
    CLI::Option* producer = send.add_option("--producer", given.send.producer, "Number the input as this producer's");
    producer->check(check_fits_header);
    producer->needs(send.add_option("--seq", given.send.seq, "That number, from 1")->needs(producer));
    send.add_option("--acknowledged", given.send.acknowledged,
                    "It has the answers through this number, and is sure of its count")
        ->needs(producer);
    send.add_option("--key", given.send.key, "An idempotency key: a repeat within 24 hours is not applied")
        ->check(check_fits_header)
        ->excludes(producer);

    CLI::App& tail = line.remote(line.root(), "tail", "Follow a process's output",
                                 [&](Session& session) { cli::tail(session, given.tail); });
    tail.add_option("NAME", given.tail.process,
                    "The process, such as meter/17, or all under a prefix, such as 'meter/*'")
        ->required();
    CLI::Option* after =
        tail.add_option("--after", given.tail.after, "Start after this record; 0 shows all that are kept");
    tail.add_option("-n,--last", given.tail.last, "Start with so many past records")
        ->default_str(std::to_string(TailOptions::usual_last))
        ->excludes(after);
    tail.add_option("--count", given.tail.count, "Stop after so many records");
    tail.add_flag_callback(
        "--no-follow", [&] { given.tail.follow = false; }, "Stop at the latest record");

    add_process_name(line.remote(line.root(), "inspect", "Show a process's state and boxes",
                                 [&](Session& session) { inspect(session, given.name); }),
                     given.name);
    CLI::App& logs = line.remote(line.root(), "logs", "Show the lines that a process has written with ctx.log",
                                 [&](Session& session) { cli::logs(session, given.name, given.follow); });
    add_process_name(logs, given.name);
    logs.add_flag("-f,--follow", given.follow, "Keep showing new lines");
    add_ending(line, given, "cancel", "Interrupt a process's waiting handlers, and let them clean up", &cli::cancel,
               &cancel_all);
    add_ending(line, given, "kill", "End a process and free its state", &cli::kill, &kill_all);
    add_process_name(
        line.remote(line.root(), "erase", "End a process, and remove its data from every box's memory and disk",
                    [&](Session& session) { cli::erase(session, given.name); }),
        given.name);
    CLI::App& resume = line.remote(line.root(), "resume", "Let a parked process go on", [&](Session& session) {
        if (!given.all && given.name.empty()) throw std::runtime_error("name a process, or give --all");
        given.all ? resume_all(session, read_prefix(given.name), given.failed_event)
                  : cli::resume(session, read_process_name(given.name), given.failed_event);
    });
    resume.add_option("NAME", given.name, "The process, such as meter/17. With --all, the start of their names");
    resume.add_flag("--all", given.all, "Every parked process");
    CLI::Option* const skip =
        resume.add_flag("--skip", given.failed_event.skip, "Drop the event that failed, and do not run it again");
    resume.add_flag("--again", given.failed_event.again, "Let the event send and emit even if it has done so before")
        ->excludes(skip);
    resume.add_option("--caller", given.failed_event.caller, "The token that sent its inputs from before Tandem 0.6.0");
}

}  // namespace tandem::cli
