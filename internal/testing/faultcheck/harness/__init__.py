"""Runs a network as separate processes, and injects faults into it. It judges nothing: it only logs what it does and sees."""
