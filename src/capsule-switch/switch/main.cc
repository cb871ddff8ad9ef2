// capsule-switch: one emulated switch of a fleet.
#include "switch/switch_command.h"

int main(int argc, char** argv) {
  CLI::App app("Runs one switch of a Capsule fleet until SIGTERM or SIGINT.", "capsule-switch");
  return capsule::control::RunSwitchCommand(app, argc, argv);
}
