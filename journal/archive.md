# Keeping every actor's history

<!-- topic: The protocol -->

## Measurements
