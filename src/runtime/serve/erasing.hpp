// Takes all that a shard's state holds of one process out of it, except for its name and its producers' numbers. Those
// keep a late repeat of an input from bringing its data back.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

void serve_erase(Turn& turn, Subscriber client, const request::Erase& erase);
void serve_erase(Turn& turn, Subscriber client, const request::RepeatErasures& repeat);

// As `tandem kill` does. The caller tidies the process afterwards.
void kill_process(Turn& turn, Process& process);

}  // namespace tandem::runtime
